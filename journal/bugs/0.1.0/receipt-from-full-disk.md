# The obvious fix for lost receipts opens another loss

Area: ingest and the site's log.

**How it showed.** It was never in a release. The independent check of receipts tried the one-line cure for
[two losses](receipt-after-vote.md), which is to turn off Ratis's queue of requests. A follower's write then failed on a full disk, the entry
stayed in its memory, the leader sent it again, and it was confirmed at once. Batches with a receipt were gone.

**The cause.** Without the queue, Ratis confirms an entry that is in its memory, whether or not it has reached the disk. The same holds
while the first copy is still being synced, and for new entries after the log was cut back.

**The fix.** `ConfirmationGuard` waits until the synced index covers the request, or the log has closed.

**The cost.** None beyond [the rule's](receipt-after-vote.md).

**The tests.** `anEntryWhoseWriteFailedIsNotConfirmedWhenItComesAgain` and `anEntryThatComesAgainIsNotConfirmedWhileItsFirstCopyIsBeingSynced`
in `ConfirmationGuardTest`. They pass on the last release, and fail with the one line alone.
