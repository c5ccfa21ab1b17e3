# After a record file was given up, nothing expired any more

Area: ingest and the site's log.

**How it showed.** A site went back to its only backup, in which one bit had flipped, and the operator accepted the loss. Six hours later, with a
retention of one, the roll-up had not grown and no record had expired. The window with the bad batch was neither final nor 410. The independent
check of the runbook found it.

**The cause.** Reading a record that was given up failed like any passing trouble of a disk. So the roll-up tried that minute for ever, and
records wait for the roll-up. The uplink tried the window for ever.

**The fix.** Such a read now fails with `LostRecordsException`. The roll-up gives up that minute and its hour, as it does files that no node has,
and asks again every ten minutes. A window or a question that needs those records ends as if they had expired: 410, and never a smaller count.

The independent attack on this fix noted that a restart made the node wait for the same file again. An empty file `*.lost` now keeps the
operator's word. The node still asks its peers first.

**The cost.** The hour is 410 once its minutes have expired. Older releases ignore the new file.

**The tests.** `RollUpCopiesTest.recordsThatWereGivenUpCostOnlyTheirOwnMinuteAndKeepNothingFromExpiring`, and
`SegmentStoreTest.aRestartDoesNotNeedTheSameLossAcceptedAgain`.

**What remains.** While a hub that needs that minute is away, the site keeps
records for it from there on, where it would otherwise keep totals.
