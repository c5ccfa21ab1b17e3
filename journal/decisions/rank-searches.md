# Finding the percentiles of many groups by rank

Area: the link.

**Problem.** A p99 for each of 50,000 domains cost 3,093 kB a site-minute: every group's histogram crossed at the seal, and the hub then named each group again to have a bucket split.
On real processes that took 90 to 140 s, where a final is promised within 30.

## The design

A sealed window with over 256 groups sends only its counts. The hub then narrows each percentile of each group, a *slot*, in rounds. `RankOrder` has the protocol.

- **Slots go by place.** Once a site has sent all its groups, both ends can sort the same keys. The first reply ends with a checksum of the keys and counts.
- **Sites hint first.** Each names the half-octave of its own percentile, and the hub picks a centre. A centre from the window before would have saved that round, but both hubs and every new leader would have had to remember the same one.
- **Nothing but the replies is stored.** An order's id is a digest of it and of all before it, and a reply is a function of that id and the site's records. Orders follow from the replies alone. So both hubs give the same orders, whichever
  leads a site. A restarted hub or a woken window plays the search again from the ledger, and a new leader from the orders, which the hub then sends in full. A returning or written-off site just leads to other orders with other ids. No search has a state to repair.
- **An answer has nothing of a search until it ends.** Showing each round would narrow bounds that a later search for other sites would widen again.
- **A site keeps no window's values.** It reads its panes for each round, until at most a million values are left in the open slots. That is three reads for a p99.
- **A reply that makes no sense,** or over a million slots, leaves the window to the merge of tails.
- **Rounds grow wider as slots close:** 4 pieces for 4,096 slots or more, and 256 for the last 64.

Splitting stays for windows with few groups and for the few candidates of a ranking. Those know their bucket already, and a fleet that is being upgraded from 0.3.0 needs it anyway.

## Bounds while the window is open

All buckets of the 900 watched groups would cost more than the whole search, so they cross in runs of eight buckets, which are 22% wide. Everything far below the percentile is one run, and groups with 0.5% of the records keep single buckets.
A view that has a rule, a ranking or a HAVING keeps every bucket, and saves at most the splits.

- **Wrong guess:** that a window's first block shows whether it has many groups. A report just after the start has few, and the window then sent every bucket. It now goes by the window before.
- **Wrong guess:** that the buckets of small groups need only be left out at the seal. Merging them into the outbox took 19% of a real leader's samples, on the thread that sends frames. They are now dropped as they come.

## Bytes

`skycube trial --queries FILE --minutes 3 --case s0:squeeze=1@120+60` with a p99 by domain, in kB for each site, and finals recounted. The first three columns are of the third minute. The entropy limit is under 170, without live bounds.

| run | up | down | hubs' link | whole run | final, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 3 sites, seeds 5101 to 5103 | 259, 262, 260 | 29, 30, 29 | 260, 264, 262 | 1,016, 1,030, 1,020 | 8.5, 9.2, 10.9 |
| 3 sites, `--skew 0.7` | 277 | 33 | 279 | 1,086 | 11.0 |
| 60 sites, `--rate 10000 --domains 5000 --reels 4` | 90 | 11 | 90 | 345 | 11.4 |

The sites of the first two rows share one reel. A run with three did not fit its heap. About 128 kB of the uplink are the search's replies, and the rest counts and live bounds.

The steps were measured in the second minute, which also spells 48,000 names once. One site took 3,093 kB before, and 448 with the search and the one low run. Three sites took 498 with even runs only. The later changes were not measured alone.

## Real processes

A p95 by domain under an outside harness, one run each. All nodes and the harness shared **three cores** of a busy machine, and each run includes the compilers' warm-up. Every answer that was compared with DuckDB was right.

| sites × records/s | slowest final, s | receipts' p99, s | sites' CPU, s a million records | busier hub, cores | |
| --- | ---: | ---: | ---: | ---: | --- |
| 1 × 200,000 | 22.4 | | 8.1 | 0.18 | no violation; before small buckets were dropped as they come |
| 2 × 70,000 | 31.5 | 7.1 | 11.5 | 0.15 | the first window was 1.5 s late, and the second in time. A trial shared a core for some of it |
| 2 × 120,000 | 74.6 | 13.9 | 8.8 | 0.14 | the cores were full, and answers were up to 21 s stale |

**So the 30 s are not yet shown for two sites at the full rate,** which needs more cores. The old version was not run on these. Of a leader's samples in the first run, the search took 12%, and the cube's histograms 27%.
In a trial, the hubs' side of the search took under 1% of all samples.

## The details in release 0.4

**The bounds of open percentiles.** All percentiles of one column and filter share one histogram, so further ones cost few bytes. A continuous one counts
as two against the limit. Its bounds reach from the bucket of the one value to that of the other, so they are wider where a group has few values.
With a filter or a key other than `site` and `region`, sites send in detail only the buckets near each percentile. One that jumps has wider bounds until they have all replied.

**A listing with over 256 groups** sends few buckets, and each percentile is found by rank once the window is sealed. Until then, groups with 0.5% of the records have bounds 3% wide, those with 0.02% about 22%, and small ones may have no upper bound.
A percentile that falls far within a window may lose its lower bound. Each further percentile costs about 100 kB a minute for 50,000 groups. Rules, rankings and HAVING keep every bucket, also for a listing that shares their view.
