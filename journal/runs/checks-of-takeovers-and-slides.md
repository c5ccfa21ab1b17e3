# Checks of takeovers and shared slides

Area: tests and the lab.

A reader who wrote neither [the takeover](../decisions/failover.md) nor [the shared slides](../decisions/shared-slides.md) checked them against the contract, at 122b5aed and 348c1939. Each row is one run on four cores.
**One revision regressed, which [is mended](../bugs/0.4.0/wider-cap-at-equal-coverage.md). No bound missed the truth, no final was wrong and no record was lost.** Where the cores were crowded, the time limits prove nothing either way.

The copy of the history's recorder had [the mended `marks.py`](checks-after-the-known-losses.md), and four more queries: a top list, a threshold, a region's percentile and a listing of percentiles. They slid by 10 s over 60 s in `storm`, which also
had nine queries that differ only in a domain, and by 1 minute over 5 in two new scenarios. `takeover` floods a site with 2,000 keys a second and kills its leader again and again. `rollback` upgrades a fleet of 0.3.0, floods a site,
and rolls back its nodes, leaders first, and a hub. Heaps are 384 MB.

| run | cores | result |
| --- | --- | --- |
| `storm`, seed 940271 | crowded by the next run and the simulator | 29,394 answers, none wrong. **Fails time limits:** 44 s stale at worst, and exact answers without `final` for up to 43 s. Not repeated on free cores |
| `takeover`, seed 940272, followers made to rehearse without end | the same | Two kills, none wrong. **Fails time limits:** 218 s stale, and 28 of 122 finals were still owed. The leader's link thread got 17 s of CPU in 315 s of work |
| The same seed, without rehearsals | free | Six kills, 13.3 s stale at worst, all finals made. **Two revisions regressed.** Seven answers were too wide just after a kill, a known issue |
| The same, after the cure | Five kills, 12.5 s stale at worst, nothing wrong or regressed in 6,497 answers. Three were too wide just after a kill, a known issue |
| `rollback`, seed 940273 | shared with a checker | 11,030 answers, none wrong or regressed, 14.4 s stale at worst. Seven were too wide after restarts, one `/metrics` took 1,007 ms, and one mark came 0.3 s late |
| `failover --kills 3 --rate 30000`, 10,000 queries, 1 GB | shared with a test suite | The audit ran to its end: 172 finals and 73 open answers right. **Stalest 25.0, 13.5 and 11.4 s** |
| `failover --flood --kills 3 --rate 20000 --queries 1500`, 384 MB, rehearsing without end | shared with that and the next | 172 finals and 77 open answers right. **Stalest 18.7, 24.2 and 41.5 s**, and a receipt took 11.9 s |
| The referee's `long-windows`, scale 0.2, seed 1991984563 | the same | No violation, and 10.1 s stale at worst |
| `SharedSlidesTest`, seven new seeds | | Pass |

**Not covered:** stored bounds of panes across a rollback, since none are written before `confirm-release`; and the audit at 200,000 records a second.

## Why receipts are slower at a kill

One site had 5,000 queries and 40,000 records a second, on four free cores with its hubs. One build had the waking at a hang-up and the standby's loads taken out. One run each, four kills.

| | as it is | without the work during the election |
| --- | --- | --- |
| slowest receipt, s | 1.80, 1.46, 1.83, 1.80 | 1.59, 1.48, 1.53, 1.49 |
| stalest answer, s | 12.8, 9.5, 11.6, 12.5 | **16.0**, 11.8, 12.6, 13.9 |
| site CPU-s per million records | 54 | 58 |

So that work costs receipts about 0.3 s here, gains 1 to 3 s of freshness, and is not what costs the CPU. It stays, since the 15 s are a promise. Whether it delays the election through the cores or through collections was not
found, and neither was the cause of the CPU.

## Two failing tests

- `RehearsalTest`: a leader's warm-up asked the real catalog which format its frames may use. It now takes the newest, and the test is unchanged.
- `HubReturnTest`: a returning hub's second session made the site send 13 kB again through a starved way to the other hub. The next chain overtook the old one's last frames, so that hub had to ask about the log.
  Frames that were sent directly now go directly again, and the test is unchanged.

## The changed tests, read a second time

| test | verdict |
| --- | --- |
| `SlowLoadTest`, `BusyCubeTest`, `SlowFeedTest`: `@KnownBug` removed | Stricter. Their bodies and limits are the same |
| `SlowLoadTest`: the flood during a load moved to a window that does not slide | **Weaker,** so a sliding case is back. It checks the totals and the final caps. That the merge is put off no longer holds there by design; `SharedSlidesTest` checks its time limit |
| `SlowLoadTest`'s cube loads by slide | As strict. Only one slide has records, and `SharedSlidesTest` covers several |
| `TakeoverTest`: faults a minute later | Stricter: they now strike a window that is answered |
| `SharedSlidesTest`, `WindowOutboxTest`, `FeedParts`, `SiteCubeTest`, `RandomAbsencesTest` | As strict: the same seeds, renamings and additions |

Neither part changed a judge of the simulator.
