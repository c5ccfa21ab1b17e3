# A node gave a lost history's count as final

Area: ingest and the site's log.

**How it showed.** Two nodes went back to a backup, and the loss was accepted. The third returned with the lost fork and a flipped bit in its
checkpoint. It was healthy and had the slice's 7 records, but its own SQL gave the lost fork's 100, as final. The slice had been sealed at the
same position in both forks. The independent check of open leads found it.

**The cause.** A node that adopts a checkpoint keeps its totals up to where the two histories part. With no epoch in common it kept them all,
and a total is checked only by the position of its seal.

**The fix.** With no epoch in common it keeps none, as it already did when it replayed the leader's log from the start.

**The cost.** After a damaged checkpoint a node copies the roll-up and the retained totals from its peers again, and is 503 until it has the
roll-up. It counts as the one damaged disk meanwhile. Not measured.

**The test.** `HistoryConflictsTest.aNodeThatHasLostItsHistoryKeepsNoTotalsWhenItAdoptsACheckpoint`.

**What was not enough.** A trial kept the totals from before the first epoch that is marked as a loss or as begun on copies. A fork from
snapshots of the file system has no such mark, and nor has another log.
