# A compressed backlog filled a member's heap

Area: Kafka.

**Found** by an independent test of the Kafka source. With 128 partitions and a paused site, the member ran out of memory.

**Cause.** One poll could give each partition 10,000 decompressed records.

**Fix.** [All partitions share one budget](../../decisions/connector-memory.md).

**Test.** `KafkaSourceTest.aCompressedBacklogOfTwiceTheHeapIsWorkedOffPastABadRecordThatTheRejectedTopicCannotTake`.
