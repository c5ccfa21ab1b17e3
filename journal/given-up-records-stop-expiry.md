# After a record file was given up, nothing expired any more

**How it showed.** A site went back to its only backup, in which one bit had flipped, and the operator accepted the loss. Six hours later, with a
retention of one, the roll-up had not grown and no record had expired. The window with the bad batch was neither final nor 410. The independent
check of the runbook found it.

**The cause.** Reading a record that was given up failed like any passing trouble of a disk. So the roll-up tried that minute for ever, and
records wait for the roll-up. The uplink tried the window for ever.

**The fix.** Such a read now fails with `LostRecordsException`. The roll-up gives up that minute and its hour, as it does files that no node has,
and asks again every ten minutes. A window or a question that needs those records ends as if they had expired: 410, and never a smaller count.

**The cost.** The hour is 410 once its minutes have expired. No format changed.

**The test.** `RollUpCopiesTest.recordsThatWereGivenUpCostOnlyTheirOwnMinuteAndKeepNothingFromExpiring`.

**What remains.** The operator's word lasts until the node restarts, as before. And while a hub that needs that minute is away, the site keeps
records for it from there on, where it would otherwise keep totals.
