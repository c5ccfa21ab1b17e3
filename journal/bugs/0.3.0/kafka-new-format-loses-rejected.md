# A rolling restart with a new format lost rejected records

Area: Kafka.

**Found** by an independent test of the Kafka source. 40 of 27,120 records were neither saved nor kept.

**Cause.** A partition was handed over with its batch open, and the successor went past the 409.

**Fix.** A batch is finished first, for which a rebalance waits up to 10 s. A commit that a rebalance refuses no longer drops the feeds. After a kill the successor stops, and says what to do.

**Test.** `KafkaSourceTest.aRebalanceHandsAPartitionToAMemberWithAnotherFormatWithoutALoss`.
