# Merging small groups held up every report of a site

Area: clients and tests.

**Found by** the independent referee's `flat-flood`, [after its first cause was mended](flat-flood.md).

**How it showed.** All four queries of a site with a heap of 1 GB were up to 18.7 s stale, on idle cores.

**Cause.** A profile had the uplink's one thread busy all the time, and three fifths of that in merging increments into the windows' tables.
A percentile over 220,000 domains gains most of a million buckets in each refresh, and on that heap its table lies in the spill. A round took 5 to 6 s, and then 10 s.
Selecting and coding already did less when time was short, but merging did not. A late round has more to merge, so the next is later still.

**Fix.** A round merges small groups only for 3 s. The rest stay in their increments as `DeferredGroups`, whose caps add up.
Heavy groups are always merged, and a group's parts are gathered before it is sent, so what is sent is exact. The uplink merges the rest when it has nothing to send.
Once a window's seal has been reported, the cube's threads do that.

| option | verdict |
| --- | --- |
| Make merging quicker | Not tried. No step had over a fifth of the profile, and it would only move the edge |
| Keep only caps of the costliest view, as when memory is short | Not tried. Its heavy groups would get no values, and its rules no pages, for the rest of the window |
| Defer, and load such a window again once it is sealed | Answers were fresh, at 13.5 s. But each load took 15 to 33 s, so finals would have missed their 30 s even without a flood |
| **Defer, and merge only the remainder on the cube's threads** | Chosen |

**Cost.** While a window has deferred groups, its caps are sums over their increments, and it reports no relative caps and no `rollups`. So the hub holds its answers longer, for up to 13.5 s.
A group that passes a low threshold only through many small parts is listed once those are merged. Windows of under 8 MB never defer. One that is 64 increments behind keeps only caps.

**Tests.** `SlowRoundTest`, and `WithheldTotalsTest.groupsComeOutWholeThoughTheTimeToMergeThemRunsOutAtAnyMoment`. Work takes no time in the simulator, so we ran 270 seeds on a build in which the time
ran out at random, for windows of any size. No promise broke. With the gathering taken out of that build, 3 of 20 seeds had false bounds. [The runs on real processes](../../runs/time-limit-runs.md).

## A sealed window's top-up after a late round

One later run was 16.9 s stale, at a moment when builds and a second cluster had left its cores no idle time. A round of 6.5 s was followed by a top-up of 3.3 s, for a sealed window of 1.2 million groups.
In an earlier profile, such reports spent most of their time counting values above a percentile's threshold.

The cube's threads now make those counts after their merge. And after a round of 5.5 s, large sealed windows get no top-up, except after every fourth such round.
That can delay each step towards a final by three rounds. The two changes were not measured apart. Test, of the second: `SlowRoundTest.afterALateRoundTheNextDoesNotWaitForAPassOverThatWindow`.

## An open lead

An independent test of these fixes found no wrong answer. But on crowded cores, under ten costly queries, sealed windows went 32 to 54 s without a revision, and one was not final 115 s after its end.
A lighter run, in which nothing was deferred, had gaps of 13 s at most. A window gets no report while it waits for the cube's threads to merge it, which may be the cause. That has not been traced.
