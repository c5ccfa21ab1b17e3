# Changing a site's region

Area: the hub.

## The problem

The fleet refused an edited region, and told the operator to retire the site and add it under a new name. That costs the name,
three new folders and a move of all producers, for what is only a label.

The column is applied in two places. The hub labels rows and picks the sites for `WHERE region = …`. But a site applies
`count(*) FILTER (WHERE region = …)` and `WHERE region = … OR status = 404` while it totals. On 8bdda94 each went by its own
file, and one final contradicted itself.

## The rule

| option | why not, or why |
| --- | --- |
| A record has the region of the time at which it was booked | One window would have a site in two regions, so the hub would need two sheets for it, and `sites` two entries |
| A window has the region in force at its end | Windows that are open would change, and their counts fall |
| **A window has the region in force at its start** | Chosen. The change holds from 10 to 15 s ahead, so it touches no window that has begun |

The price is that a long window or span keeps the old region to its end.

## Totals that depend on the region

A site may be cut off while the hubs agree. It may also have reported on later windows already, since `ts` can lie ahead.

| option | why not, or why |
| --- | --- |
| Keep the view's id, and let the site switch its binding | The ledger would have to erase the sheets and cut the bookmarks of later windows, atomically with the change, and refuse chains that began before it |
| Send totals for each outcome of the tests, and let the hub choose | Caps, sieves and the measure that says whether a group exists are all by view, so each would be needed once for each outcome |
| **Give the view another id from the change on** | Chosen. The ledger, the frames and the cube stay as they were, and totals under an old region lie on boards that no answer reads |

Only the last was built. The id is a digest of the view and of all changes up to the window's start (`RegionPeriod`), so both ends
derive it from the fleet. It holds the fleet's founding time too, because two hubs can found a cluster at once from different
files. Views that do not test the region keep their id, and so their bytes, whatever changes.

A site stops reporting under an old id once the last window of that period is sealed. It keeps the channel, since a hub may ask
for an old window. Its cube goes on totalling a view for each region that the site has had since the query's first window.

## The region in a site's file

We meant to let a site node run with any region that it once had, and to stop it otherwise. But a node that is restarted just
before the hub would then stop for no fault. Since a site now binds by the fleet alone, its file's region is not needed, and a
difference only gets a warning. For the same reason a chain's `Origin` no longer names the region. An emptied hub knows only
its file when the first frames come, and would have refused them.

## What is left

- A site node that has not heard of a change answers questions put to itself with the old region. It cannot know better.
- A proposer in doubt names as missing the sites whose totals depend on the outcome (`RegionDoubt`), so they are not covered within
  15 s there. At first it showed them under the old region and started over later, and the simulator's judge excused that. But such
  an answer can be wrong, and its counts can fall. Two hubs cannot avoid both faults, and an answer that says what it lacks is the
  lesser one. The judge now holds every answer to the newest version's regions, and excuses no regress for them.
- An id does not cover the region with which a site was added later. If a hub is removed with the only copy of that addition,
  and the site is added again in another region, totals under both could meet. We found this by reasoning, and did not try it.

## How it was checked

The first eight tests of `RegionChangesTest` cover sliding windows, a site that is cut off, emptied hubs, a reversal, questions about the past and
outdated files. `RegionChangeTest` follows the runbook on real processes. `simulate --operators --seeds 20001..20200` checked
319,976 answers, and found no violation. With one id for all periods, seven of the eight failed, and so did all 20 seeds
that we ran.

Seed 20251 found a fault that has nothing to do with regions. A write-off that held, and only waited for a site's copy, was answered
"nothing has changed" once a later change had been proposed. One flag had meant both "was proposed" and "is the latest proposal".

## The details in release 0.4

**A change of region.** A file gives no time for a new region, so the hub picks one, 10 to 15 s after it proposes the change. `skycube status` shows it.

**A window, or the span of a look back, goes by the regions in force at its start.** So no open window changes, and the column
`region` has one value for a site throughout an answer: in GROUP BY, in WHERE and in a FILTER. A window of a day that began
before the change has the site in its old region to its end. To split a span at the change, ask for its two parts.
The fleet remembers every change, so a question about the past gets the regions of its time, also at an emptied hub.

The site need not be in reach, if a quorum is. A cluster's only site gets its new region from the proposed time on, if both hubs are in touch when it is back to vote. Otherwise the change is proposed anew. There are two limits:

- A site node that has not heard of the change still answers `skycube sql --site` with the old region, but does not call that final.
- Until the vote has ended, the hubs do not know the site's region from the proposed time on. In windows that start then or later, answers that use `region`
  name the site as `missing`. A query that tests `region` in a FILTER, or in an OR with a record's column, lacks all its sites.
