# After an upgrade, neither release would finish a batch

Area: Kafka.

**Found** by an independent test of the upgrade. A member of 0.2.0 was killed with a batch under way, which the new build converted differently. The new member advised running the old release once more, but that refused too.

**Cause.** Before it stops, a member commits once more, to prove that it owns the partition. That commit had the new metadata, which 0.2.0 takes for another site's name.

**Fix.** It commits the offset as it found it.

**Test.** `KafkaSourceTest.aBatchThatTheLastReleaseLeftUnderWayCountsOnceAndItsOffsetOutlastsARefusal`.
