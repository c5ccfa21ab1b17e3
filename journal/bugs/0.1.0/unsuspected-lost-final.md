# Five ways in which a final that only a lost hub had was still made again

Area: the hub.

**How it showed.** One hub is away while the other makes a final. That hub's disk and a site are lost, and the site is written off. The window
should be 410, but was final again without the site. The independent checks of the earlier fix suspected these by reading, and the simulator showed each.

| it took | cause | fix |
| --- | --- | --- |
| a move of the returned hub to an empty folder | only that hub had the note of what was lost | the hubs tell each other (`LostFinals`) |
| a write-off before the disk was lost, with the finals not yet copied | the note was read only when the write-off was agreed | it is read whenever a window is to be made |
| a site on a starved link | no whole frame had come, so it counted as gone | a site that was connected was there |
| a site that came and went during the absence | it was taken to have been dead all along | see below |
| an absence of under 15 s | it was not counted | see below |

**The last two** were a known issue. Counting them had been too costly, because a reboot counted as a lost disk: one power cut would have turned a site's
whole outage into 410. A hub now tells the other both when it *may* have lost its disk and when it *surely* has. These absences count only for a sure loss,
and only if the other hub was up when they began. [The fleet](../../../docs/fleet.md#finals-that-only-one-hub-has) has the rule, and what remains.

**Tried and lost.** Counting short cuts too. A hub seems cut off whenever the other dies, until the sites have noticed.

**Not tried.** The independent check of this fix found one more case: a partition that hides the other hub with all of a query's sites. To refuse there would make that query's
windows 410 whenever a hub and its nearby sites are really lost together. It was [mended later](hidden-hub-and-sites.md).

**Cost.** If a hub is emptied or removed during the other's long absence, the unfinished windows of a site that is then written off are 410, even if
it was dead all along. A one-time question gets them. Link protocol 17, folder format 7; older folders are read. The names of the connected sites are written each second.
Speed was not measured.

**Tests.** `AbsentHubTest`.
