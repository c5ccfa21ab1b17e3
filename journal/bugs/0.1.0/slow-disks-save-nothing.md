# Syncs of 400 ms stopped a site's receipts

Area: ingest and the site's log.

**How it showed.** With 40 producers and every sync 400 ms slower, a site gave one receipt in 25 s while all three nodes said 200. The last release
gave 148, and collapsed at 500 ms. The independent attack on [the rule for receipts](receipt-after-vote.md) found it.

**The cause.** The leader had up to eight small requests under way to each follower, which syncs them one by one. A commit so took eight syncs or
more, which is longer than a batch may wait, and every retry was one more entry.

**The fix.** One request is under way at a time, and carries all that has piled up meanwhile. And the seals are held while a commit takes over 2 s,
also if the log is moving, so that the producers' backlog is not booked late.

**The cost.** A follower gets at most 384 KB for each sync and round trip, where it was that much for each sync. Not measured. No format changed.

**The tests.** `StalledDiskTest.manyProducersGetTheirReceiptsFromDisksThatAreAllSlow` and `StallDetectorTest`.
