# A final that only a lost hub had was made again without its site

Area: the hub.

**How it showed.** One hub was down while the other made a final. That hub's disk and a site were then lost. After the site's write-off
the window was final again, with another number. It was a known issue. So it went too if both hubs came back on backups after a reboot.

**Cause.** A hub that had kept its disk took the lack of a final as proof that none had been made.

**Fix.** A hub notes until when it was stopped, paused or cut off, for each site that may have reported meanwhile (`Absences`). The sites
tell it whether they reach the other hub, which shows a partition. It then copies the other's finals (`MissedReports`). If that hub loses its
disk or is removed first, a write-off records up to when, and a window that ended by then, and that neither hub has, is 410 at both.

**Tried and lost.** Counting every restart. Replacing a hub takes one, so in the simulator plain replacements cost windows that had never
been final. An absence now counts from 15 s. The independent check of this fix found that a restart made a hub forget that it was cut
off, and that a reboot long after an absence still cost windows. Both are mended.

**What remains.** See [the later fix](unsuspected-lost-final.md) for short absences, and for sites that were silent before.
An accepted loss of records is not covered either, and its answers carry `data_loss`.

**Cost.** If a site dies during such an absence, the windows from then to its end are 410 and not final without the site. A reboot
counts as a lost disk, so that also holds if both hubs and a site lose power together. One new message,
two new keys, a small write each second, and an optional field in the fleet. The earlier format is still read. Speed was not measured.

**Tests.** `LostHubDisksTest.aFinalThatOnlyTheLostHubHadIsNotMadeAgainWithoutItsSite`, and those after it.
