# A replaced Kafka leader moved the lease

**Found** by an independent test of the Kafka source. A partition's leader was cut off from Kafka's controller for 70 s, but not from clients. The new leader's records were booked late, with no mark.

**Cause.** The old leader went on telling its old end, so the partition seemed idle, and the lease followed the clock.

| option | verdict |
| --- | --- |
| Compare with the topic's description, or with the epoch of fetched records | Both may come from the same broker |
| Ask the controller's quorum | It needs a right on the cluster, which members lack |
| **Ask each replica in sync for the epoch that it knows** | Chosen. A successor is among them, and updates its metadata before it leads |

**Fix.** `LeaderCheck` lets an end count only then. Kafka's public clients cannot be told which broker to ask, so `ReplicaPoller` uses `NetworkClient`, whose interface may change with Kafka's version. Every test with a real broker goes through it.

**Cost.** One more connection to each broker, and one request a second. A dead follower holds the lease until Kafka drops it from the replicas in sync. An unclean election is still not noticed this way.

**Test.** `LeaderCheckTest`.
