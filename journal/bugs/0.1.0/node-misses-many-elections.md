# A node that had missed 1,000 elections never joined

Area: ingest and the site's log.

**How it showed.** After 1,030 elections without it, a node on its own old folder stayed 503, took itself for a fork, and advised accepting a
loss. The independent check of open leads found it.

**The cause.** The history keeps 1,000 epochs, and the node's last was no longer among them.

**The fix.** A folder of the same log that ends before the oldest epoch of a full history counts as an earlier state, as it already did at the
hubs. It goes by positions alone, since a clock may have been wrong.

**The cost.** A real fork of that age cannot be told from an old folder, and is now overwritten unasked. By then the site has gone on without it
through 1,000 elections. The node [keeps none of its totals](pane-of-lost-fork.md). No format changed.

**The test.** `LogTipTest.aNodeThatMissedMoreEpochsThanAreKeptIsNotTakenForAFork`.
