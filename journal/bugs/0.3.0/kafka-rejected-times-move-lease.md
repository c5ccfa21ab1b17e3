# One server's clock moved a partition's lease

Area: Kafka.

**Found** by an independent test of the Kafka source. In a backlog, finals were 400, 0, 0 and 25,200 for about 7,000 each.

**Cause.** The lease followed a batch's last 16 times, also rejected ones.

**Fix.** [The lease follows ends that were seen](../../decisions/lease-moves-on-proof.md), corrected by the site's clock.

**Test.** `PartitionFeedTest.aServerWhoseClockIsAheadDoesNotMoveTheLeaseOverTheBacklogOfOthers`.
