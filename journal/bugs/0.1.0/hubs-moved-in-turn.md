# Finals were lost when both hubs were moved in turn

Area: the hub.

**How it showed.** Both hubs were moved to empty folders by the runbook, a minute apart. 576 of 720 finals with a retired site were
then at neither. The independent check of operators' procedures found it.

**Cause.** A hub was healthy long before it had the other's finals, and nothing said so. It copied 16 a round trip, so a month of
400 queries would have taken four days. It copied only windows that it had opened, which a site's outage halted.

**Fix.** `FinalsRecovery` goes through the past windows without opening them. `Copier` keeps as many requests under way as were
answered in the last second, up to 4,096, and syncs once a turn. Until all are answered the status, `skycube status` and a gauge say
so, and the runbook waits for that. A note on disk outlasts restarts, and holds up the other hub's removal unless `--lost` names it.

**Cost.** One new key in the store. After a reboot the warning shows until the other hub has been asked. Nothing stops an operator
from emptying the other hub's folder in spite of it. In the simulator 1,470 finals take under 10 s; real speed was not measured.

**Test.** `LostHubDisksTest`.

**Failed at first.** A hub on a backup wrote its note only once it had heard the other, so a restart before that lost the warning. The
independent attempt to break the fix found that. And a refusal at the start would have stopped a hub that can make all its finals again.

A backup was also taken for a rebooted disk, although the hint showed it to be old. That now counts; after a reboot nothing shows it.

**Not taken.** 503 until all is copied, which would leave the cluster with one hub for that long.
