# A follower confirmed an entry after it had voted for a log without it

Area: ingest and the site's log.

**How it showed.** All three nodes ran. A follower's disk stalled for two seconds, and the leader's messages stopped arriving. The follower
voted for the third node, and then wrote and confirmed an entry of the old leader, which sent a receipt. The batch was gone.
The independent check of the site's log found it. Our own tests had never had a slow disk.

**The cause.** By default Ratis lets requests wait in a queue outside the log, where votes do not see them.

**The fix.** That queue is off, and `ConfirmationGuard` enforces [the rule](../../decisions/ratis-changes.md#what-a-receipt-rests-on): one append or
vote at a time, from the check of its term until its entries are synced.

**The cost.** A follower reads its next request only when the last is synced, heartbeats included, so a leader whose two followers
both stall for two seconds steps down. It wrote one request at a time before, too. No format changed.

At 200,000 records a second, all the fixes together cost nothing that shows. Before and after, in turn, three runs each of
`bin/skycube bench --sites 1 --rate 200000 --seconds 45 --audit 20+5`: a receipt took 40 and 40 ms, at p99 80 and 81 ms, and a site
used 5.69 and 5.85 CPU-seconds per million records (medians). The runs were too short to audit a final. The highest rate was not measured.

**The test.** `ConfirmationGuardTest.anEntryThatWaitsForTheDiskIsNotConfirmedAfterAVoteForALogWithoutIt`.

**The independent attempt to break it** lost no record, but found that [slow disks now stopped a site sooner](slow-disks-save-nothing.md), which is mended.

**What was not enough.** To turn the queue off and no more [opens another loss](receipt-from-full-disk.md), and leaves
[a third](receipt-from-old-term.md).
