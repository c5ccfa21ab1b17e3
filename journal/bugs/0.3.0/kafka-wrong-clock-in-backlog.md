# A wrong clock moved totals in a long Kafka backlog

Area: clients and tests.

**Found** while [the rule for leases](../../decisions/lease-moves-on-proof.md) was written. On a real broker, with a `producer_wait` of 45 s and one server 25 s ahead, two finals were 0 and 200 for 100 each, with no mark.

**Cause.** A lease that was nearly overdue followed the records' times, and the site took that guess for a proof.

| option | verdict |
| --- | --- |
| Claim only ends | After `producer_wait` the whole backlog is late, also when every clock is right |
| Read ahead for the earliest time | It is a proof, but parses the backlog twice before the lease can move, just when time is short |
| **Two leases** | Chosen. The first claims only ends, and runs out, so the site marks its finals. The second guesses, and keeps the windows open |

**Cost.** Such finals wait the whole `producer_wait`, and have `silent_producers` even if they are right. A batch in such a backlog takes one more request.

**Tests.** `PartitionFeedTest.aServerWhoseClockIsAheadDoesNotMoveTheLeaseInABacklogThatIsNearlyOverdue`, which was expected to fail before. Two tests there expected the guess on the batch itself. They now expect it on the second lease, and no time on the batch.
