# A replaced Kafka leader moved the lease

Area: Kafka.

**Suspected** in an independent test of the Kafka source. A partition's leader and the member were cut off from Kafka's controller and the other broker for 70 s.
Nine runs showed nothing. The script made its topic as soon as the second broker had registered, and did not check that this broker became the leader.
With a wait of 20 s and that check, the finals were 300, six times 0 and 5,400, for about 900 each, with no mark. With the fix they were right, and the member warned of its standing lease (one run each).

**Cause.** The old leader went on telling its old end, so the partition seemed idle, and the lease followed the clock.

| option | verdict |
| --- | --- |
| Compare with the topic's description, or with the epoch of fetched records | Both may come from the same broker |
| Ask the controller's quorum | It needs a right on the cluster, which members lack |
| **Ask each replica in sync for the epoch that it knows** | Chosen. A successor is among them, and updates its metadata before it leads |

**Fix.** `LeaderCheck` lets an end count only then. Kafka's public clients cannot be told which broker to ask, so `ReplicaPoller` uses `NetworkClient`, whose interface may change with Kafka's version. Every test with a real broker goes through it.

A later look at all of `Admin` in Kafka 4.4 found no public way to the same proof. `describeProducers` and `describeFeatures` can name a broker, but tell neither a leader's epoch nor an offset at which the log ends.
`describeLogDirs` tells sizes in bytes, and needs a right on the cluster. So `ReplicaPoller` stays.

**Cost.** One more connection to each broker, and one request a second. A dead follower holds the lease until Kafka drops it from the replicas in sync. An unclean election is still not noticed this way.

**Test.** `LeaderCheckTest`.
