# A drain is a promise of the site's log, which the fleet then records

Area: the fleet.

**The problem.** A site that is switched off for planned work holds up every final for that long. The only ways out, a write-off or a retirement, cannot be undone.

**The decision.** Three steps, each safe to stop after.

1. The site's log applies `VoteRequest.Drain`. From that entry on it saves no batch until it has sealed the drain's end. Its reply lists the slices in which records are booked already, since a record may be dated ten minutes ahead.
2. The hub has the rest of that time voted into the fleet, as `DrainedTimes`. A window within them does without the site.
3. The command returns once the site has sealed the time before, and the windows that end by then are final or have had 25 s.

**Why finals are exact.** The site has no record in such a window and never will, so the rows are the same with the site as without it. That holds for any query, also a later one, a question or a sliding window.

**Why they are equal.** Only `drained` could differ, and that follows from the version of the fleet. The vote's own rule, that a version changes no claimed window, covers it. An emptied hub gets the drain with the fleet.
A final stores its drained sites, so the fleet can forget a drain after 30 days.

| option | why not |
| --- | --- |
| The site seals into the future, and reports empty windows | Hubs tell the time by seals, and sites expire records by them. A query that is added later, or an emptied hub, would still need the site's report |
| The drain travels in the site's frames | It could be asked for with a hub away. But that hub, or an emptied one, could not learn of it while the site is off |
| The fleet alone, as with a retirement | The hub cannot know where records are booked ahead. Beginning ten minutes later would be safe, and too slow |
| One span, from the last booked slice on | One record dated nine minutes ahead would keep nine minutes waiting |
| A drained site stops voting | Each drain would move witnesses twice. It gains only with three sites and a hub away |

**The drain ends by the seal, and not by a clock.** While drained, the leader seals up to the site's time with no lateness and no hold, and leases neither hold the seal nor run out. So a wrong clock can move the end, but cannot book a record in the drain.

**Old disks.** A log that has gone back may have lost the promise. It renews it from the fleet as soon as it hears a hub. A hub that refuses the log holds the drain's finals, and the accepted loss ends the drain in the fleet,
so whatever was booked counts, with the mark. For that reason a claim covers drained sites too. What a restored site saves before any hub hears it can miss finals. It holds the same bytes as a site that was never drained and is cut off, and such a site must save.

**Changed in 0.5.0.** A drain first [closes the time before it](closing-drains.md), and claims [leave drained sites out](../bugs/0.4.0/drain-costs-windows-at-write-off.md).

**Cost.** One vote, about 8 bytes in the fleet for each drain of the last 30 days, and nothing on the links meanwhile.

**Tests.** `DrainTest`, and the seeds above 300,000 with `--operators`.
