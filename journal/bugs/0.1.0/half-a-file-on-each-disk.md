# A node confirmed a batch before it had the start of its file

Area: ingest and the site's log.

**How it showed.** A node that had been away adopted the leader's checkpoint while the other follower was down, and confirmed a batch before
it had copied the newest record file. The leader's disk was lost. One node had the file's beginning and the other its end, and the site
had no leader. The independent check of receipts found it.

**The cause.** A node that lacks records neither votes nor leads, yet its confirmations counted. Its log was then the only one that could win.

**The fix.** While any file is suspect, `ConfirmationGuard` takes only the entries that are committed already. The node still follows the
log as it copies, but no commit rests on it and its log is never the longest.

**The cost.** Availability: if another node is down, the site saves nothing until this one has copied all that it lacks. Before, it
gave receipts that one lost disk could void. Meanwhile entries may cross the network twice. No format changed.

**The test.** `ConfirmationGuardTest.aNodeThatLacksRecordsTakesOnlyEntriesThatAreCommittedWithoutIt`.

**What was not enough.** A trial refused all entries, and only while the newest file was suspect. But the end of an older file, too, may be
only in the other node's Raft log, which it cannot apply without a leader. And a node that refuses all entries during a long copy falls
behind the leader's log, and adopts one checkpoint after another.
