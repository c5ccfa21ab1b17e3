# A follower confirmed an entry after it had voted for a log without it

**How it showed.** All three nodes ran. A follower's disk stalled for two seconds, and the leader's messages stopped arriving. The follower
voted for the third node, and then wrote and confirmed an entry of the old leader, which sent a receipt. The batch was gone.
The independent check of the site's log found it. Our own tests had never had a slow disk.

**The cause.** By default Ratis lets requests wait in a queue outside the log, where votes do not see them.

**The fix.** That queue is off, and `ConfirmationGuard` enforces [the rule](../docs/site-log.md#what-a-receipt-rests-on): one append or
vote at a time, from the check of its term until its entries are synced.

**The cost.** A follower reads its next request only when the last is synced, heartbeats included, so a leader whose two followers
both stall for two seconds steps down. It wrote one request at a time before, too. No format changed. Throughput: not measured.

**The test.** `ConfirmationGuardTest.anEntryThatWaitsForTheDiskIsNotConfirmedAfterAVoteForALogWithoutIt`.

**The independent attempt to break it** lost no record, but found that [slow disks now stopped a site sooner](slow-disks-save-nothing.md), which is mended.

**What was not enough.** To turn the queue off and no more [opens another loss](receipt-from-full-disk.md), and leaves
[a third](receipt-from-old-term.md).
