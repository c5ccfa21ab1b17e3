# A deleted group lost a quiet partition's records, and rejected ones

Area: Kafka.

**Found** by an independent test of the Kafka source. 500 of 1,100 records were skipped under `--start=end`. After a kill, 22 of 818 bad records were not kept, and otherwise some were kept twice.

**Cause.** The site knew only where its newest batch with a good record ended.

**Fix.** [The site keeps a copy of the progress](../../decisions/kafka-progress-at-site.md), at two more requests for each batch.

**Test.** `KafkaSourceTest.aGroupThatIsDeletedAfterAKillLosesNeitherAQuietPartitionsRecordsNorRejectedOnes`.
