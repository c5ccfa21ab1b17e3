# A follower confirmed an entry that it never wrote

Area: ingest and the site's log.

**How it showed.** One node was down, the follower's disk stalled, and the leader's connection broke once. The leader was then killed.
A batch with a receipt was gone, its position was given out again, and all three nodes said 200. The independent check of the site's log found it.

**The cause.** Ratis took a request that began at the same index as one in [its queue](receipt-after-vote.md) for a repeat of that one,
and confirmed all of it, although it was longer.

**The fix.** The queue is off, and `ConfirmationGuard` lets a confirmation out only when the log is synced as far as it reaches.

**The cost.** That of [the same fix](receipt-after-vote.md).

**The test.** `ConfirmationGuardTest.aLongerRepeatOfAWaitingRequestIsConfirmedOnlyAsFarAsItIsWritten`.
