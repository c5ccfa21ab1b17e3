# A restart forgot a partition's `#Fields` line

Area: Kafka.

**Found** by an independent test of the Kafka source. Later lines were saved with 70 bytes for 50,000.

**Cause.** Headers lived in memory, shared by all partitions.

**Fix.** They are part of the offset. An offset without them is given those of the million records before it, which delays that start.

**Test.** `PartitionFeedTest.aSuccessorNamesTheColumnsByAHeaderThatItsPredecessorRead`.
