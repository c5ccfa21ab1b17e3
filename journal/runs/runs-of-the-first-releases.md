# Runs of the first releases

Area: tests and the lab.

[docs/performance.md](../../docs/performance.md) has the figures of today.

Each run is of the commit that it names. The worse runs are here too, and a run's answers were audited unless it says otherwise.
The audit does not judge how narrow bounds are. A kB is 1,000 bytes of TCP payload on a site's link, both ways, TLS included.
[lab.md](../../lab/README.md) defines the other figures. CPU and memory were read
from outside the nodes. Machines are noisy, so compare only within a table.

## One site

Each run had a virtual machine of 8 cores, which also held the load and both hubs. 200,000 records/s over 50,000 domains,
on c7aca85, one run each. None had a violation. CPU is in seconds per million records, for the three nodes together.

```
bin/skycube bench --sites 1 --seconds 240 --audit 60+60 --seed 21 ...
```

| further arguments | **kB per site-minute** | CPU | freshness p99, max, s | receipt p99, ms | largest node, MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| none: three queries | **309** | 3.10 | 5.4, 6.1 | 64 | 637 |
| `--bounded` | **119** | 2.54 | 5.3, 5.9 | 55 | 505 |
| `--queries 40` | 324 | 3.91 | 5.4, 6.3 | 67 | 678 |
| `--queries 400` | **361** | 3.30 | 5.3, 6.3 | 67 | 732 |
| `--queries 4000` | 573 | 3.73 | 5.5, 6.4 | 65 | 968 |
| `--refresh 1` | 869 | 3.03 | 1.5, 1.7 | 59 | 686 |
| `--refresh 10` | 243 | 3.15 | 7.9, 8.3 | 62 | 727 |
| `--queries 400 --refresh 1` | 1,043 | 3.52 | 1.3, 2.0 | 74 | 783 |
| `--queries 400 --refresh 10` | 293 | 3.22 | 7.8, 8.4 | 60 | 791 |
| `--domains 1000000` | 2,385 | 3.06 | 6.1, 7.8 | 140 | 2,056 |
| `--fault s0:kill@90+30`: the leader dies | 373 | 3.14 | 5.5, 9.0 | 59 | 846 |
| the same with `--queries 400` | 431 | 4.00 | 5.4, 9.9 | 86 | 1,050 |

Three of these were run again on later commits. The README quotes the last, whose two runs had 9 cores each of one busy machine, and no violation.
That machine is not the one of the row before, so the rise in CPU is not a measure of what the fixes cost.

| | kB: three queries, bounded, 400 | CPU |
| --- | ---: | ---: |
| 530726c, `--seed 51`, on other virtual machines | 307, 119, 366 | 4.02, 4.49, 4.42 |
| c6d74f3, `--seed 61` | 302, 117, 354 | 2.97, 2.98, 3.21 |
| 6e9e617, `--seed 61` | 305, 118, 376 | 3.29, 3.08, 3.85 |
| c87696d, `--seed 61`, after the bugs were mended | **303**, not run, **393** | 4.98, not run, 5.92 |

The machines differ by more than the queries do, as the row of 40 shows. Another mix of 400, which also ranks by domain
and path, took about 4.5. When the leader died, the slowest receipt took 2.5 and 2.6 s. [Copying the leader's panes](../decisions/followers.md)
costs two seconds of freshness there.

The raw records are 1,470,000 kB, and plain partials under zstd 12,627 with three queries and 26,069 with 400. Flink, on the
same traffic and three queries in an earlier run, sent 19,004 kB and spent 7.8 CPU-seconds per million (`--peer lab/flink/run`).
With `--seed 61` it sent 16,787 kB and spent 5.3, where Skycube in the same run sent 305 and spent 3.4.

The CPU figures in the rest of this page are from before followers copied panes.

With 400 queries, `--fault s0:squeeze=0.1@60+90 --fault s0:flood@75+60`, beside the [baseline](baseline.md):

| | Skycube | baseline |
| --- | ---: | ---: |
| wide-area kB per site-minute | 5,265 | 11,163 |
| freshness p99, s | 6.7 | 6.6 |
| the last fault's end to its finals, s | 10.5 | 15.0 |
| CPU-seconds per million records | 7.6 | 14.4 |

## Long lines over HTTPS

Nanoseconds of CPU for a record, at the three nodes together: the median and range of three runs of each commit, in turn, on a quiet virtual machine of 32 cores (AMD EPYC).
The nodes were under two minutes old, and the time includes their compilers'. Only the count of records was checked. Receipts of c0799fc took at most 116 ms at p99.

```
bin/skycube site-cost --warm-up 66 --seconds 10 40 4 4,leader,binary
```

| 200,000 records/s from | f884822 | c0799fc |
| --- | ---: | ---: |
| forty producers, as lines | 6,997 (6,792 to 8,098) | 7,446 (6,840 to 8,293) |
| four producers, as lines | 4,334 (3,945 to 4,473) | 4,030 (3,749 to 4,471) |
| four producers, in binary batches to the leader; for f884822 as lines | 4,270 (4,140 to 4,385) | **2,245** (2,139 to 2,476) |

## An old cluster beside a new one

`bin/skycube bench --sites 1 --seed N`, with and without [`--age 3d`](../../lab/README.md#an-old-cluster), at 7e4b93e. Each of three virtual machines of
8 cores ran both, one after the other, with the seeds 714, 715 and 716. No run had a violation.

| | new | three days old |
| --- | ---: | ---: |
| wide-area kB per site-minute | 307, 306, 304 | 295, 304, 318 |
| freshness at p99, s | 5.4, 5.4, 5.3 | 5.4, 5.4, 5.3 |
| receipts at p99, ms | 82, 68, 71 | 80, 86, 69 |
| cores of the busier hub | 0.07, 0.07, 0.07 | 0.08, 0.08, 0.06 |
| site CPU-seconds per million records | 4.00, 3.85, 3.68 | **5.70, 6.33, 4.81** |
| resident MB of the largest site node | 605, 608, 587 | 914, 887, 821 |

Answers come as quickly, but the old site takes 1.3 to 1.6 times the CPU. Only it runs the roll-up and expiry, which probably accounts
for most of that; we have not profiled it.

## Six, twenty and sixty sites

Full size: every site took 200,000 real records a second, under 400 queries that were all followed at both hubs. A site's
three nodes, its load and its shaper **shared one virtual machine** of 4 or 6 cores. Hubs had 8 cores each. Each site
recomputed one minute from its raw records. [lab.md](../../lab/README.md#many-machines) has the steps, and these were the arguments:

```
# 6 sites
--seconds 180 --queries 400 --audit 60+60 --seed 11
--fault s0:squeeze=0.1@60+90 --fault s1:flood@60+60 --fault s2:cut@60+60
# 20 sites
--seconds 240 --queries 400 --audit 60+60 --seed 12
--fault s0,s1:squeeze=0.1@60+90 --fault s1:flood@60+60 --fault s2:cut@60+60 --fault east:kill@160+20
# 60 sites
--seconds 600 --settle 120 --queries 400 --audit 180+60 --seed 13
--fault s0,s1,s2,s3,s4:squeeze=0.1@150+120 --fault s1:flood@180+60 --fault s5:cut@170+120
```

| | 6 sites | 20 sites | 60, first run | **60, after the fixes** |
| --- | ---: | ---: | ---: | ---: |
| records/s | 1.2 M | 4 M | 11,997,161 | **11,996,901** |
| kB per site-minute, floods included | 1,378 | 852 | 643 | **554** |
| freshness p50, p99, max, s | 3.0, 5.6, 11.2 | 3.2, 6.4, 11.0 | 5.3, 21.4, 346 | **4.5, 7.8, 14.1** |
| receipt p99, ms | 72 | 102 | 78 | **89** |
| cores, busier hub | 0.30 | 0.69 | 2.36 | **1.23** |
| violations | 0 | 0 | many | **0** |

The first run at sixty collapsed, and [journal/sixty-sites.md](sixty-sites.md) says why. The second, on e583e59:

| | |
| --- | ---: |
| receipt p50, p99, max | 38, 89, 1,877 ms |
| a window's end to final, p50, p99, max | 7.2, 20.7, 22.6 s |
| backfill: the cut's end to its finals | 9.2 s |
| first page, p99 | 11 ms |
| between the hubs, per site-minute | 359 kB |
| larger hub | 6,830 MB |
| a site: CPU per million records, largest node | 5.5 s, 2,812 MB |
| audited | 720 million records; 525 finals whole, 18 by sample |

![Sixty sites: one squeezed link, freshness and the width of bounds](sixty-sites.svg)

The picture's freshness includes the site that was cut off. Its widths are the widest of any ranking. Each spike
is a row that had just risen, and for which not every site had answered. Hubs now [hold such an answer back](../bugs/0.1.0/long-hold.md).

**With every site flooded at once, a hub failed to keep up.** This has not been run again on separate machines since
the [changes](../decisions/hub-capacity.md) that are measured [below](#real-hubs-and-light-sites). A further run at sixty sites (1d59c89) killed a hub, squeezed
the link between the hubs, cut twenty sites, and then gave all sixty 2 million new keys in the same minute:

```
--seconds 540 --settle 120 --queries 400 --audit 60+60 --seed 14 --fault east:kill@70+30
--fault hubs:squeeze=0.1@150+60 --fault s20,…,s39:cut@220+70 --fault sites:flood@400+60
```

After the flood a hub used 3.4 cores and 8.7 GB, and owed some 260 windows. It had not caught up when the run was stopped,
so that run has no audit of its rows. Freshness was 19 s at p99 and 222 s at worst, and the 15 s were missed 151,300 times.
Before the flood, through the other three faults, it was 8.8 s at p99 and 17.6 s at worst, with 587 misses; those that
were printed belong to the run's first second.

## Real hubs and light sites

One run each, with 400 queries followed at both hubs. Rows are not audited. *Apart* means that each hub had a virtual
machine of 8 cores, and the [light sites](../../lab/README.md#light-sites) three or eight more. Otherwise all shared one machine of 32 cores. These
are the arguments, after `--light`, for `bin/skycube bench` or a run on [many machines](../../lab/README.md#many-machines):

```
faults   --sites 60 --queries 400 --seconds 300 --seed 42 --fault hubs:squeeze=0.1@50+60 --fault east:kill@130+30 --fault s0,…,s19:cut@200+60
flood    --sites 60 --queries 400 --seconds 150 --seed 31 --settle 20 --fault sites:flood@60+60
queries  --sites 60 --queries 4000 --seconds 120 --seed 43
150      --sites 150 --queries 400 --seconds 120 --seed 45 --hub-heap-mb 8192
300      --sites 300 --queries 400 --seconds 150 --seed 44 --hub-heap-mb 16384
```

| | commit | freshness p50, p99, max, s | misses of 15 s | first page p99, ms | cores | MB | on 5decbde, apart: max, misses |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the hubs' link at a tenth, a hub killed, twenty sites cut | 10a8a14 | 4.0, 7.2, 12.6 | 0 | 27 | 1.59 | 4,639 | 16.5, 13 |
| every site flooded, 120 million keys in a minute; apart | 10a8a14 | 3.9, 7.3, 10.8 | 0 | 19 | 1.26 | 6,915 | 15.7, 4 |
| 4,000 queries | a4b870d | 4.5, 7.9, 11.4 | 0 | 37 | 2.14 | 4,997 | 17.6, 3,364 |
| 150 sites | a4b870d | 4.5, 9.3, 14.1 | 0 | 48 | 2.08 | 7,334 | 49, 13,624 |
| 300 sites; apart | 10a8a14 | 7.6, 22.9, **45** | **646,995** | 164 | 4.85 | 18,594 | 219, 1.1 million |

- The twenty sites that had been cut were final 11 s after their return.
- The flood's run was stopped before the listing of its 120 million rows was final. On 5decbde that took 13 minutes, in 7,045 MB.
- **300 sites are too many for a hub of 8 cores.** What gives way is its CPU, most of which goes on decoding. The start, with 15
  million new names, took 100 s to work off. After that the oldest answer was 9 to 22 s stale, and every window became final.

With 300 sites and both hubs on one machine of 32 cores, timed alternately (`--seconds 120 --settle 45 --seed 34`):

| | 9e9cf54 | 6e5e5b1 |
| --- | ---: | ---: |
| freshness p99, s | 265; 156; 206 | 19.7; 16.3; 19.2 |
| at worst | 329; 247; 274 | 34; 28; 32 |
| windows that were not final in time | some in every run | none |

[The journal](../decisions/hub-throughput.md) has what was changed between the two.

## Faults on real TCP

On 81680a7: three sites with each node on a virtual machine of its own, two hubs, round trips of 30 to 300 ms, links of 20
to 200 Mbit/s shaped outside the machines, and 1% loss on one. Packets could be 60 kB, which is kinder than the Internet.

The faults were a tenfold squeeze with a flood; power loss on a leader, on a whole site and on a hub; a machine replaced
by an empty one; clocks 5 minutes ahead and 3 behind; and an outage of 31 minutes. The site that was cut off took full
rate throughout, and the other two for the first 14 minutes.

Its windows were final **27 s** after its return. Freshness was 3.0 s at p50, 7.1 s at p99 and 14.8 s at worst. The audit of
108 million records and 1,908 finals found no violation. These figures leave out one hub after its power loss, because
the recorder did not notice that its own connections were dead. With the recorder mended, that fault was run again:
3.0, 5.5 and 7.4 s, and no violation.

## Not run

- The present version with sixty real sites at full rate, or through the faults on real TCP. Sites and hubs have both changed
  much since the commits named above.
- 300 sites on a hub of more than 8 cores of its own.
- Sixty sites with every node on a machine of its own, or on links that the kernel shapes.
- Anything longer than 40 minutes, other than on the virtual clock.

## Sizing

| | measured | give it |
| --- | --- | --- |
| a site node, at 200,000 records/s | 0.2 to 0.3 cores on average, the leader more; up to 2.8 GB in a flood or an outage | 4 cores and 8 GB: the leader, a cold start and catching up need the rest |
| its disk | 23 bytes a record, so 400 GB a day | that times the record retention, and half as much again |
| a hub, for 60 sites and 400 queries | 1.2 to 1.6 cores; 4.6 GB, and 6.9 in a flood | 8 fast cores and 16 GB: a restart needs the rest |
| each further site | 0.015 cores, 40 MB | a core for every 15 sites, and 150 MB of heap for each, to be safe in a flood |
| a link | 0.05 Mbit/s on average; 2 to 4 in a flood that a query lists in full | 2 Mbit/s at its worst; below that, finals wait |

On machines with no cores to spare, answers stay right but [can come later than 15 s](../../docs/known-issues.md).
