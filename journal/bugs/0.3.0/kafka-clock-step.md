# A member's clock that was set right moved its lease

Area: Kafka.

**Found** by an independent test of the Kafka source. A clock was 120 s ahead, and was set back while a partition was behind. Records were booked late.

**Cause.** The ends that had been noted by the wrong clock were corrected by the new difference to the site's, which was 0.

**Fix.** Those ends are forgotten when the clock goes back. A monotonic clock would have erred the other way, since it stops while a machine is suspended.

**Test.** `PartitionFeedTest.anEndThatWasNotedBeforeTheClockWasSetBackMovesNoLease`.
