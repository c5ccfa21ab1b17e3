# A topic that was made anew lost its first records

Area: Kafka.

**Found** by an independent test of the Kafka source. The first 300 of the new topic's 1,000 records were never saved.

**Cause.** The topic's id was read once, so the new topic went on at the old one's number at the site.

**Fix.** The id is checked between each fetch and its commit, and is part of the offset. A running member goes over to the new topic, and a stopped one refuses `--start=end`. See [the design](../../decisions/kafka-progress-at-site.md) for the cost.

**Test.** `KafkaSourceTest.aRunningMemberReadsAllOfATopicThatIsMadeAnewAndMakesItsRejectedTopicAgain`.
