# An open transaction made finals wrong, and `--once` ended early

Area: Kafka.

**Found** by an independent test of the Kafka source. Finals were 0, 0, 0 and 3,470 for about 900 each. `--once` gave 0 with records unsaved, also beside another member.

**Cause.** A partition's end was its last stable offset, and `--once` looked only at its own partitions.

**Fix.** The end is the high watermark, and `--once` waits for the whole group's offsets. No lease moves while an added partition has none. Finals now wait for a writer's transaction, and the member says so.

**Test.** `KafkaSourceTest.neitherTheLeaseNorOnceGetsPastRecordsBehindAnOpenTransaction`.
