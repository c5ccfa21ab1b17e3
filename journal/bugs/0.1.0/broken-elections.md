# Two flaws in Ratis's elections

Area: ingest and the site's log.

The independent check of receipts found both by reading.

**A candidate that fell silent.** If it fails to store its new term, its election thread ends, and it stays a candidate that asks for no vote.
With one node down and the other's log shorter, the site then had no leader for good. Now a candidate that has not asked for 20 s starts
Ratis anew. The test is `StalledDiskTest.theOnlyNodeThatCanLeadStandsAgainAfterItFailedToStoreItsTerm`.

**A leader of a term that it had not won.** Ratis counts the votes, and later makes the node the leader if it is a candidate, in whatever term.
A stalled disk and a race of microseconds could thus give one term two leaders, whose entries Raft cannot tell apart. Now `ElectionWatch`
notes the term of each vote that the node gets, and a node that is about to lead in another term stops before it writes anything. We could
not arrange the race, so `ElectionWatchTest` shows only the check.

**The cost.** None in ordinary running. No format changed.
