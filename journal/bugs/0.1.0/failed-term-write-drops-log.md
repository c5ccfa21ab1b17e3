# After one failed sync, a node deleted its own sound log

Area: ingest and the site's log.

**How it showed.** One sync of the file that holds Raft's term failed at a follower, which went on at 200. At its next start it deleted its
log as being of another copy of the folder. With the leader's disk lost as well, 20 batches with a receipt were gone. The independent
check of receipts found it.

**The cause.** Ratis raises the term in memory, fails to store it, and does not try again. `RaftFolder` relies on the stored term to tell
mixed copies of a folder apart.

**The fix.** Before any reply in a new term, the node reads the file, and writes it anew if it is behind. If that fails too, the node stops.

A lead of the same check is closed with it. After a failed sync Linux counts the pages as written, so a restart's own sync of the Raft log
proved nothing. A start now writes the open file over with its own bytes first. No test can show that without a failing device.

**The cost.** One small read for each term, and a write of up to 8 MB at a start; not measured. No format changed.

**The test.** `ConfirmationGuardTest.entriesOfATermThatRatisFailedToStoreOutliveARestart`.

**What would be wrong.** To stop merely because the file is behind: Ratis's election thread may be writing it at that moment.
