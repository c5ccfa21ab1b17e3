# A hub under hundreds of sites: what grew with sites times queries

Area: the hub.

**Problem.** 300 light sites and 10,000 queries, 1,000 of them followed at 1 s, collapsed on hubs of 8 cores with only 1.85 cores in use. The hub's one thread was full.
Once that was eased, they collapsed again at 5.2 cores, because a hub that had fallen behind did more work and not less.

**Roofline.** The spike that merges bare arrays takes 0.5 cores at that size, and so about 0.03 at 60 sites and 4,000 queries (estimated). With our adaptive codec, decoding alone takes 0.19 there.

## Method

Times in the tables are **rough**: milliseconds of CPU a second by async-profiler, one run each, on six cores of a machine with a load of 50 to 200. To fit many sites, a patched copy of the lab ran five real
uplinks and one hub, and every further site sent the frames of one of the five. That patch is not kept, since such sites cannot be audited. Changes were measured in groups, and a row gives the part of the profile that it concerns. The hub with 150 sites was overloaded in both runs, and made fewer revisions in the later one.

## Less work

| change | load | before | after |
| --- | --- | --: | --: |
| An uplink polls only its active `Channels`. It went through all views seven times in each turn | one site, 10,000 queries | 140 | 18 |
| Upper bounds are what is known, plus all caps, less the caps of the current rows. No other row is read | share of evaluating | 32% | 4% |
| Revisions and cuts are arrays, a site's totals have 10 objects in place of 18, and lanes write no references. The next four rows too | 150 sites, 3,000 domains | | |
| … evaluating, with the rules of the next section | | 500 | 290 |
| … showing answers, on the hub's thread | | 28 | 9 |
| … checking frames, outside the decoders. They now check what they have just decoded | | 174 | 112 |
| … streams. Each site's entry is rendered once, and long texts bypass the generator | | 122 | 72 |
| Coverage moves site by site on all cores, and orders are encoded there | share of the hub's thread at 300 sites | 24% while registering | 4 to 6% under traffic |
| A catalog's piece is encoded once, and sites hear of changes in batches | registering at 300 sites | 102 s | 34 s |

Orders are pruned only for views that have lost a query, views that withhold nothing keep none, a final window leaves memory at once and is deleted unread, and the bytes of a view are kept for
all sites together. The pruning was 9% of the hub's thread. The others were not measured by themselves.

## Giving way instead of collapsing

| rule | why |
| --- | --- |
| A site reports a view no more often than its frames wait at the hubs, up to 5 s | At 5 s the same queries are about two fifths of the load. Answers say `degraded_by: time` |
| A window is revised no more often than frames wait, until it is sealed | Evaluation had three fifths of the hub's thread while frames waited |
| A window that nobody reads waits for its seals | It was evaluated two or three times after its end, to no purpose |
| Watched windows have a queue of their own, and "old" goes by the time that frames have reached | 5,900 windows end in the same second |
| Streams hear of many overdue sites in batches | Each site published every answer anew. Naming sites early was cheaper still, but untrue |
| Large frames get as much room for decoding as the small ones have | The median site was 5 s behind, and the worst 45 s |

With 150 sites on the starved cores, an answer's age grew to 20 s and on before these rules. With the first five it peaked at 15 s while names were spelled, and then stayed between 2 and 11 s.

**A pulse from another thread** would keep sites at a hub that stands still. So `LongTurnPulse` sends just one, a second into a turn, and only while the thread computes.

## Not built

- **Overlapping the sync.** On the hubs of the large run it was 4 of 28 native samples of the hub's thread, beside 1,356 in Java.
- **An evaluation whose cost does not depend on the sites.** A revision names each site's frames for that window, and caps differ by window, so one snapshot of coverage would save about a quarter of an evaluation.
- **Logging an unread window's postings and replaying them at its end.** It would save heap, but put three core-seconds into the second in which all windows end (estimated).

## A wrong guess

Fewer objects were meant to cut the collector's third of the CPU. It stayed a third, since most of the heap is arrays: a full site takes 38 MB, half of it the decoder's.

## The whole hub

`skycube bench --light --seconds 120 --settle 5 --seed 31 --sites 60 --queries 4000 --hub-heap-mb 10000`, each version alone on a quiet machine of 32 cores. CPU is of the busier hub in the second minute.
This is one pair of runs, without the audit.

| version | cores | freshness, p50 / p99 / worst | end to final, worst |
| --- | --: | --- | --: |
| f884822 | 2.95 | 5.0 / 8.4 / 11.6 s | 14.2 s |
| 28253d6c | 0.91 | 4.1 / 6.9 / 10.0 s | 9.6 s |

**That is a third, and the goal was a tenth.** It is about thirty times the spike. The profile is now flat: decoding 26%, applying and storing 23%, evaluating 14%, streams 8%, the collector 7%.
Decoding alone would take two thirds of a tenth. So that figure needs fixed tables in the codec and dense arrays by fleet-wide numbers, which cost 6% more bytes in the spike.
