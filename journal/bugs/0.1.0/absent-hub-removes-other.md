# A hub that had only been stopped removed the hub that had its finals

Area: the hub.

**How it showed.** West was stopped for a minute. East made a final, and went down with a site. West then removed east without `--lost`, and said that it had nothing to
copy. The independent check of the operators' tools found it. The opposite was known too: after a mere reboot the removal needed `--lost` if any query had a
`since` older than the retention.

**Cause.** `FinalsRecovery` had grown four triggers, and the two for absences fired only once the other hub was heard. And a rebooted hub waited to be told in
which old hours the other had made finals on a read, although a hub that was merely restarted knows no more of those.

**Fix.** The hubs compare their finals whenever they meet. A hub that was long away begins on that alone, as one does whose disk may be old, and is done once it has the
final of every window that had ended. Only a hub that knows its disk to be old waits for the list of old hours.

**Cost.** After a long absence, the removal needs `--lost` if some window cannot be made final meanwhile, as when a site is lost too. An idle hub syncs every 4 s,
so that a crash does not look like a long absence. At each meeting the hubs ask each other once for their unfinished
windows. Not measured.

**Tried and lost.** To let every unfinished comparison hold up a removal. In the simulator, a hub that was stopped just after a meeting then needed `--lost`.

The independent check of this fix found that a cut which ended during a restart was still missed by the removal. That is mended.

**Tests.** `AbsentHubTest.westDoesNotRemoveEastUnlessThatIsDeclaredLost`, `LostHubDisksTest.aRebootedHubRemovesTheOtherThoughAQueryBeginsBeforeTheRetention`.
