# A flood at a leader that is short of CPU made every query late

Area: floods and overload.

**How it showed.** Two flooded sites of 50,000 records a second under 400 queries, on six cores with both hubs and the load: answers were up to
33 s stale. A flood of long names on crowded cores made them 23 s stale. The independent checks found both.

**Causes.** We logged each phase of each turn of the leader's link loop, which had a third of a core.

| seconds | |
| --- | --- |
| 35 to 45 | A round of refreshes takes three frames. Between them go top-ups of 27,000 new names, and the last views leave 14 s after their cut. |
| 45 to 56 | The next cut has 14 s of the flood. Each of a dozen windows merges it at 2 µs a key: one turn of 11 s, in which nothing is sent. |
| 56 to 76 | So each round is as long as the one before it. Windows of a million groups add two passes each. |

A view's next report was also timed from its last *report*, not from that report's cut, and a view that fell due just after a round had begun
waited for all of it. And a top-up was sized by the price of the names before it: after known ones, 500 kB became 3.3 MB, 4 s to code and 4 s to decode.

**Fix.** `WorkTimer` ends a frame after 0.5 s, and sizes top-ups by the measured speed, to 100,000 cells at most. After 1.5 s of a round, and 0.1 s of its own view, a large
increment's small groups are not merged but kept as `DeferredGroups`, under caps, and the report looks only at the groups that have grown. They are merged
between rounds. No view waits for a cut once its last is 7.5 s old, and one that could not wait for the next round joins the present one.

**Cost.** Only while a round takes over 1.5 s: caps are wider by 0.005% of the window or by one record for each increment, there are no
`rollups`, and finals wait for the merging. After 128 such increments a window keeps only bounds until it is sealed. No format changes.

**Tests.** `SlowFeedTest`, `WorkTimerTest`, `WithholdingTest`, `BusyUplinkTest`, `CadenceTest.aReportThatWasSecondsBehind…` and `ChannelTest.noTopUpHasMore…`.

## Runs

One each, on a machine that others used too. The first three ended with the traffic.

| two flooded sites on six cores | stalest answer in the flood | before it, with cold JVMs |
| --- | --- | --- |
| before | 33 s | 17 s |
| timed frames and deferred groups | 23 s as it began, then 17 s | 21 s |
| and cadence by the cut | 17 s as it began, then 15.3 s | 17 s |
| and [the hub's waits](small-frames-wait.md) | under 15 s | 15.4 s, for one batch |

The last was 11.5 s at p99, and every window was final 194 s after the flood. Listings were 5% wide at p99, and a leader had 4.2 GB resident.
`lab/check/run flooded --seed 41` on crowded cores then waited 12.7 s at most, but **failed**: three of 577 listings were wide as the flood began. A later
commit passed it, with 11.0 s.

## What remains

**Ten flooded sites on 25 cores are no better.** Freshness was 8.5 s at the median, 40 s at p99 and 120 s at worst, where an earlier run had 6.5, 36 and 66 s.
One window of five minutes was not final 420 s after the traffic. Some from before the flood took 160 to 270 s, and both hubs fell silent for 4 s several times.
That run had no log of turns, so its causes are not known, nor whether these fixes made anything worse. Begin with the hubs' turns and the `Evaluator`'s shares.

- A hub that decodes far slower than the pace that it grants keeps a site's refreshes behind its tail. A fix was [tried and taken back](refreshes-wait-at-slow-hub.md).
- Histograms were never deferred. That too has [since been mended](percentile-holds-up-leader.md).
- One step cannot be cut short: a table of millions that doubles, or a top-up that meets new names after known ones. We saw up to 3 s.
