# Compaction emptied the rejected topic

Area: clients and tests.

**Found** by an independent test of the Kafka source: 2 of 15 records were left.

**Cause.** The topic took the broker's default `cleanup.policy`, and the copies keep their keys.

**Fix.** It is made with `delete`, and one that is compacted is refused if the member may see its settings. A key for each copy would have changed their order in a topic with several partitions.

**Test.** `KafkaSourceTest.aRejectedTopicThatIsCompactedIsRefused`.
