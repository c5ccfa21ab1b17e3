# Why a hub that restarts in a flood stayed stale

Area: the hub.

**Problem.** [At 60 light sites](../runs/hub-killed-in-a-flood-at-60-sites.md) and 10,000 queries, answers were over 85 s stale after a hub's restart in a flood, and were never seen to recover.
The guess was the `RenewalQueue`. That was wrong: every site had begun its new chain within 20 s of the hub's first link.

## How it was found

A script read both hubs' `/v1/status` and the open answers of `errors` every 4 s. The hub that had **not** been killed was as stale as the other, half of its frames waited
under 2 s, and all 60 sites together sent 0.1 MB a second. So the sites were silent, and the lab's process took 7 of 12 cores. Profiles of it and of the restarted hub showed four causes.

| cause | evidence | change |
| --- | --- | --- |
| **The lab.** A light site made a flood's records again for each load of each view. A new chain loads thousands | 86% of the loaders' samples, minutes after the flood | `FloodTotals` keeps each cut's small totals, as a real site's panes do |
| **Missed finals were copied 16 more at a time.** `FinalsCopier` allowed as many as had been answered in the last second. A busy hub's round trip is longer. The sites were then asked for those windows instead | 4,000 to 5,000 windows were owed for 25 s | It counts replies over a second and six turns. Followed windows go at once, up to 1,024. Small replies go beside the relayed frames |
| **A leader with a new chain spent half of its thread on surveys.** Each turn polled all active views, and after a renewal those are all views | 48% of the uplinks' samples | A survey is followed by four times as long without one. A cut no longer uses up its frame's time. Watched views' first reports go first |
| **The start was serial.** | 44% of it compiled the catalog and 17% read windows, at 15 sites. It took 22 to 31 s at 60 to 150 sites | The catalog is compiled on all cores |

The first explains why it never ended, why 0.3.0 looked the same, and why a batch from before the kill was never covered: that window's load waited behind the others.

## Each change's gain

In `BusyHubReturnTest` the hubs' turns take 1.5 s, and 2,100 finals have been missed:

| | followed finals within 15 s, of 700 | all copied after |
| --- | ---: | ---: |
| before | 77 | over 65 s |
| after | 700 | 21 s |

Its first form let the sites load the missed windows, and passed without the change: a simulated site loads in no time. The room beside the relayed frames was found by reading, and has no figure of its own.

Fifteen light sites and both hubs on six shared cores, where each thread got about a third of a core. One run each:

```
bin/skycube bench --light --sites 15 --originals 3 --sizes 1 --hub-heap-mb 3000 --queries 10000 --follow 1000 --followed-refresh 1 \
    --seconds 100 --settle 30 --audit-seconds 0 --seed 52 --fault sites:flood=0.06@25+60 --fault west:kill@45+5
```

| | p99, s | worst | windows not final 30 s after the traffic |
| --- | ---: | ---: | ---: |
| the lab mended | 69 | 84 | 576 |
| and the other three | 39 | 50 | 4 |

## On a quiet machine

This is the command of [the first runs](../runs/hub-killed-in-a-flood-at-60-sites.md), with the default sizes at 150 sites. Each row is **one run**, and runs vary widely. The last four rows also
have a newer trunk, and read windows and compile the catalog on all cores at the start. Staleness is in seconds, as p99 and worst.

| sites | hubs and sites | east, which stays | west | west takes links after, s | windows not final 45 s after the traffic |
| --- | --- | --- | --- | ---: | ---: |
| 60 | before | 86; 91, of both hubs, and never ending | | | about 1,800 |
| 60 | the lab mended, on a host that was short of cores | 16; 43 | 29; 84 | 23 to 31 | 2 |
| 60 | and a first form of the ration below, with watched views first | 8; 17 | 21; 30 | 14 to 22 | 0 |
| 150 | the lab mended | 20; 43 | 50; 78 | 23 to 31 | 61 |
| 150 | and that first form | 14; 30 | 61; 77 | under 37 | 7 |
| 60 | **all four changes** | 11; 24 | 15; 23 | 12 | 0 |
| 60 | and the ration | 16; 63 | 15; 63 | 11 | 1,390 |
| 150 | **all four changes** | 27; 57 | 30; 48 | 14 | 4 |
| 150 | and the ration | 36; 62 | 36; 62 | 15 | 36 |

**The hubs recover, but the 15 s are still missed.** With all four changes west was healthy within 37 s of its start at 60 sites, and within 47 s at 150. Top lists were up to 100% wide meanwhile. Nothing ran at 300.
East was staler at 150 sites than before. It was also staler before the kill, so the newer trunk may be the cause, or west's copies may be.

What is left is the new chain itself. Batches took up to 34 s to get into a frame, while the lab used 12 to 14 of its 16 cores and east's main thread was idle for 1% of the time.
A twin's group renews as soon as one of its sites is admitted, so the `RenewalQueue` spreads less than it would for real sites. **Next:** renew a group only with its original, and let small listings
keep what they have sent, so that a new chain loads next to nothing.

## Rationing reports lost

The aim was to drop the 50 kB that any refresh may take. A report could take the site's share of the hubs' pace, plus the largest frame that a hub had lately stored within 1.5 s.
The first form limited whole frames so, and the second only each report. In the first 40 s of 200 calm sites, one run each:

| | 90% and the last batch shown after, s | with the 50 kB |
| --- | --- | --- |
| frames | 15.3; 37.5 | 10.7; 25.9 |
| reports | 11.8; 25.2 | 8.8; 23.0 |

Neither helped, so the floor stays, and the first 30 s at 200 sites still miss the 15 s. The second form is `lab/patches/report-ration.patch`, against dbe1ad5d. In its run at 60 sites all sites found a hub silent once, for a reason that was not found.
