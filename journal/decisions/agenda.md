# An agenda in place of the sweep

Area: the hub.

**Problem.** Every 40 ms a hub went through all queries and windows, and each site's frame could cause an evaluation, up to four a second. With 30 light sites and 1,000 queries
the sweep was over half of the hub's thread. Each evaluation also built six sorted maps of all sites, and showing an answer read the store twice.

**Roofline.** One evaluation for each watched window and refresh, and about 100 ns in it for each site: 0.05 cores at 300 sites and 1,500 evaluations a second (estimated).

## What was changed

| change | why so |
| --- | --- |
| `Agenda` of plans: woken, timed, or polled in turn | Asks are rationed by plan, so a window is too small a unit. A wait that sends no word, such as a dispute between the hubs, is polled under a budget of 1,000 windows a round. An event for each cause would be easy to forget. |
| A window waits for the round of reports that it expects, or half a refresh and 1 s at most | A round that lacks a site goes on after its evaluation. Otherwise a straggler would wait twice, and evaluations could settle in the middle of each burst. |
| Evaluations no longer yield to waiting frames | At 300 sites some frame always waits, so that rule would add 2.5 s. |
| An unread ranking is evaluated at most every 2.5 s | It is needed only for steering. A window that was read in the last 15 s counts as watched. |
| `SiteSelection`, `OpenSites`, shared coverage and its text | An evaluation still makes a few small objects for each site. One snapshot for all views would need exceptions by site for each view, and a revision's frames differ by view anyway. |
| At most 1,024 cheap evaluations and 1,024 stored finals in a turn | A final that nobody waits for is not read back. |

## Figures

These are rough: one run each of `bench --light --sites 30 --queries 1000 --rate 2000 --domains 2000 --seconds 120 --seed 7`, on four shared cores, by the profiler over the
second minute. The changes were not measured one by one, and the ledger and the codec were still the old ones.

| ms of CPU a second | 6dea0a23 | 28b45848 |
| --- | --: | --: |
| `Answers.poll` on the hub's thread | 99 | 35 |
| the hub's thread | 154 | 90 |
| the whole hub | 326 | 259 |

In `trial --queries 100` the agenda alone left freshness as it was (p99 6.0 and 6.1 s), and took the orders from 17 to 15 kB a site-minute.

On a quiet machine of 32 cores, ff799e43 ran 20 light sites and 10,000 queries, with 1,000 followed at 1 s and ten changes a second. In its first minute, compiling included,
freshness was 1.5 / 2.7 / 4.7 s (p50, p99, worst), windows were final within 4.9 s, and the busier hub took 2.3 cores. That is one run.

## What was left

[three-hundred-sites-hub.md](three-hundred-sites-hub.md) takes these up.

- **300 sites were not run with 10,000 queries.** An uplink with those queries took about a quarter of a core, since it goes through all its channels several times in each turn, so the
  light sites fill a machine long before the hub does. An agenda of channels comes first.
- The roll call and `BoundsMerger.panels` cost about 1 µs for each site, ten times the roofline.
- Heartbeats still come from the hub's thread. One from another thread would keep sites at a hub that stands still, unless it said how far the hub had come.
- The list of queries still adds up each view's meters over all sites, on that thread.
- The run of a known bug, the wide top list after a hub's loss in a flood, began to pass with the new timing. Nothing was done about its cause.
