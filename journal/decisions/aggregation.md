# Totalling 400 views in the time of a few

Area: a site's cube.

Batches have since been gathered before they are totalled, and only the leader totals them: see [site-cpu](site-cpu.md).

Three nodes each total every record, inside a budget for the whole site of 3.5 CPU-seconds per million records with 3
queries and 6 with 400. We aimed at 0.15 and 0.8 for one node's cube.

All figures are CPU-seconds per million records, for one node's cube without parsing, log or link, on the lab's traffic
at 200,000 records/s. Each is one run on a 32-core machine that others kept busy, and runs of the same code differed by
up to a quarter. They were taken with `SKYCUBE_JAVA_OPTS="-Xmx2g -XX:MaxDirectMemorySize=3g -XX:+UseSerialGC
-XX:MaxNewSize=128m"`. *Paths* below is `--also 'SELECT domain, path, count(*) FROM requests GROUP BY domain, path'`,
which the lab's mix lacks. The benchmark plays one minute of traffic in a loop, so a flood's keys are new within a minute only.

## Where it stands

`bin/skycube views follower leader --queries 3,40,400,4000`, with pane writing and the collector included, and the
[standing roll-up](standing-roll-up.md) not:

| queries | views at the site | CPU | pane bytes per record |
| --- | ---: | ---: | ---: |
| 3 | 3 | 0.15 | 1.0 |
| 3, leader cutting every 5 s | 3 | 0.14 | 1.0 |
| 3, leader cutting every second | 3 | 0.18 | 2.8 |
| 40 | 25 | 0.35 | 1.5 |
| 400 | 199 | 0.51 | 1.8 |
| 4,000 | 1,569 | 0.92 | 2.5 |
| 400 and paths | 200 | 0.93 | 10.6 |
| 400 and paths, leader, `--flood 0.167` (2 million new keys a minute) | 200 | 1.32 | 18.6 |

One view with a key for nearly every record costs almost as much as the other 199 together, and takes the mix past our aim.

## An index of filters, against testing each view

Most queries are about a few domains. The loser (`EachViewTests`) is no straw man: it shares equal filters, tests each
dictionary entry once and narrows a selection without branches. But each filter still walks every record. The index
looks up each of a batch's domains once and appends each record to the selections that named it.

`bin/skycube views index --queries 3,40,400,4000`, the aggregator alone:

| queries | index | testing each view |
| ---: | ---: | ---: |
| 3 | 0.10 | 0.10 |
| 40 | 0.26 | 0.44 |
| 400 | 0.40 | 3.28 |
| 4,000 | 0.75 | 21.9 |

Only equality is indexed. A thousand different LIKE patterns would each still walk every record.

## It was the cache, not the hashing

The first version took 0.46 with 3 queries and 1.12 with 400. That was far over our estimate. The profile
put 61% and 54% in finding a group's row, nearly all of it in three loads that each wait for the one before: the slot,
the key's offset, the key's bytes. Four changes went in together, so we know only their sum, 0.18 and 0.66:

- Keys are looked up 64 at a time, each step for all before the next, so that the misses overlap (`Keys.addAll`).
- Views with the same filter and group columns share one set of keys, and so one lookup.
- Text is copied into a key eight bytes at a time.
- A histogram bucket counts its exact values in place once it has enough. Before, every value went on one list, the
  cube's largest allocation, to be sorted at the seal.

Part of that gain was the benchmark's own fault mended. Fed flat out on threads, it kept the cube's queue full, and the
collector promoted every batch in it, which no site does while it keeps up. It now runs the steady trials on one thread.
The aggregator alone, which never had that fault, went from 0.20 to 0.10 and from 0.75 to 0.40.

## What bounds memory

A cube gets a quarter of the heap, in the shares that `CubeSettings` lists. Every bound has the same way out: forget, and
compute again from the records. So a slice that does not fit needs no spill format of its own, and a load is right for
any view at any time, only slower. With the flood above the live heap was 143 MB. At 2,000 records/s under 400 queries it
stayed under 20 MB of 256 (`views leader outage --queries 400 --rate 2000 --minutes 10`).

## What the test is worth

`RandomHistoryTest` holds every cut, load, split and look against an oracle of strings and sorted maps, while views come
and go, tasks run in any order, memory is as small as 20 KB, and panes are damaged. 600 seeds pass (`-Dseeds=600`). We
planted four bugs: a dropped view still counted as ready, a view trusted for slices sealed before it began, continuity
claimed across a reset, and a pane read for a span not yet sealed. Each failed the suite.
