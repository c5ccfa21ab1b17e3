# A node's first minute is late (mended in part)

Area: floods and overload.

**How it showed.** On few cores, answers were up to 37 s late in the first minute of traffic, and finals missed their 30 s. The
independent benchmark found it. We traced three sites of 70,000 records a second under 400 queries, with both hubs and the load, on seven
cores of a full machine. Every thread that wanted a core got an eighth of one, and the JVMs' compilers had a third of all CPU.

| seconds | at one site's leader |
| --- | --- |
| 0 to 5 | 65 batches get receipts. The cube's one thread, in code that is still being profiled, totals 25. |
| 5 to 11 | The first report takes 2 s to build, and 1 s at the hub. The second cut is 5 s behind the log. |
| 11 to 20 | Reports take 4 s to build. Cuts are 10 s behind, so answers pass 15 s at second 20. |
| 20 to 37 | Reports take 6 s, and cuts are 17 s behind. The cubes' CPU triples. Answers are 31 s stale. |

**Causes and fixes.**

- Only their bytes bounded the batches that wait for the cube. Now, once one has waited a second, later
  receipts wait. Median freshness went from 26 to 10 s. That wait has [since been limited](burst-withholds-receipts.md). Test: `ReceiptPacerTest`.
- The hub hangs up on a site that is silent for 7.5 s. Reports are 5 s apart and pulses were 5.5, so a turn of 2.6 s cost the link, and
  5 s more. Pulses now come after 4 s. Test: `HubLineTest.theHubHasJustHeardTheSiteWhenItsNextReportIsBegun`.
- The first reports ran in code that was not yet compiled. A leader that has queries and no records now rehearses with made-up ones.
  Side by side, three sites under nine alert rules on three cores each, the first report took 1 to 1.5 s instead of 5 to 7. The worst freshness
  was 9.0 s instead of 13.1, and receipts at p99 took 1.5 s instead of 4. Test: `RehearsalTest`, which does not time it.
  The first version rehearsed every view, and the independent check of freshness had it exhaust the heap of one leader after another.
  `RehearsalPlan` now takes twelve views at most, and as many records as fit a quarter of the heap. The figures are from before that.
- [The compilers do less](cold-compilers.md), and a frame [ends after half a second](flood-delays-refreshes.md).

**Cost.** A leader that is short of CPU gives receipts later: their median went from 1.5 to 4.9 s in the traced run. Under lasting overload,
producers fall behind sooner than they did. A pulse more for each report is some 300 bytes a minute, by arithmetic. A rehearsal took about
4 s on that machine; the first real batch ends it.

**Tried, and not kept.** Entries further apart while commits are slow gained nothing, since cold nodes make few anyway. A nice value of -5 for
the link loops helped (9.9 s against 17.8, side by side), but takes a privilege. An earlier try at -10, with the cube too, took receipts to 16 s.

## What remains

With all that, eight sites of 10,000 records a second under nine alert rules kept every promise on seven cores of a full machine, at worst
12.6 s stale. Three sites of 60,000 under 400 queries kept them once, at 14.6 s. They failed three times, twice at 50,000, when other work
shared those cores: by up to 21 s in a run of 40 s, and finals missed their 30 s. Each thread then had a seventh of a core. In the one such run
that we let go on for 300 s, the sites never caught up. They saved 78% of their load, and answers were up to 48 s stale. Whether the earlier
version would have saved more on those cores is not known.
Ten sites of 50,000 on 25 cores also failed, by 17 s or more, and some first finals took minutes. That run was not traced. Its logs
show one hub silent for 4 s, twice in the first 21 s, so that sites hung up on it.

A round of 400 reports takes such a leader 5 to 6 s, and the last view in it is as old as two rounds, plus its wait at the hub. Only the cube
slows the receipts, and the uplink does not. Late receipts also hold the seals, which makes [the followers](../../decisions/followers.md) total as well.
A node that starts straight into traffic has no time to rehearse, and a hub rehearses only its decoding.
`SlowFeedTest.fourHundredViewsStayFreshAtALeaderThatIsStarvedOfCpu`, expected to fail, shows the slow round.
