# A hub's first half minute, and a small fleet's CPU

Area: the hub.

**Problem.** [One run](hub-under-load.md) at 150 sites was 20 s stale at its start, where one a stage earlier had been 13.7 s. A hub of 300 sites used 6 of its 8 cores.
And [a small fleet's hub](../runs/checks-after-formulas-and-ranks.md) took 37% more CPU than in 0.3.0.

**The small fleet's cause was found and removed. The start at 150 sites is mostly within the 15 s, but has no margin. 300 sites are still out of reach.**

## The small fleet paid for the compiler

Both releases ran side by side under a profiler, on a busy machine, once: `bench --light --sites 3 --sizes 1 --seconds 120 --seed 52`.

| CPU-seconds of one hub in 120 s | 0.3.0 | 3fd3fde1 |
| --- | ---: | ---: |
| the optimising compiler's first thread | 5.0 | 13.0 |
| all else | 20.8 | 22.6 |

Hubs had been given the JVM's default inlining. `skycube ledger --sites 16 --batch 8` replayed `trial --sites 1 --queries 1500 --read 500 --refresh 1 --rate 50000 --minutes 1`, five settings side by side, twice:

| inlining | compiling, s | cores to decode and apply |
| --- | --- | --- |
| the default | 20.6, 18.4 | 0.161, 0.187 |
| `MaxInlineLevel=7` | 21.9, 16.1 | 0.169, 0.181 |
| `InlineSmallCode=1000` | 19.7, 14.4 | 0.161, 0.194 |
| `MaxInlineLevel=7`, `InlineSmallCode=800` | 16.3, 13.3 | 0.160, 0.192 |
| those and `FreqInlineSize=120`, as at sites and in 0.3.0 | 15.9, 11.8 | 0.169, 0.194 |

So the default gains about 4% here, where a tenth was measured before. **Hubs have the sites' setting again.**
By itself, in three runs of the small fleet with `--seconds 110`, side by side on the busy machine, a hub took 0.13, 0.17 and 0.18 cores. It took 0.16, 0.24 and 0.22 without the change, and 0.11, 0.16 and 0.18 in 0.3.0.

## The start at 150 sites

Each hub had 8 of a quiet machine's 32 cores. The rows of each pair ran in turn on one machine, and all have the smaller inlining. Nothing was audited.

```
bin/skycube bench --light --sites 150 --queries 10000 --follow 1000 --followed-refresh 1 --seconds 30 --settle 17 --audit-seconds 0 --seed 52
```

| | stalest, s | p99, s | last batch in a frame, s | median wait at a hub, s | the collector's cores |
| --- | --- | --- | --- | --- | --- |
| nothing else | **20.1** (first), 12.5, **17.1** | 12.5, 8.4, 11.0 | 14.5, 6.0, 10.4 | 1.4, 0.7, 0.9 | 0.89, 0.90, 0.85 |
| a commit waits for the decoders | 14.8, 13.7, **17.5** | 10.6, 8.9, 11.5 | 7.0, 5.0, 11.9 | 1.7, 1.0, 0.6 | 0.91, 0.91, 0.76 |
| an early form of the sites' mended link estimate | **21.6** (first), 12.8, 13.0 | 14.2, 8.4, 8.7 | 12.2, 5.4, 5.7 | 1.8, 0.7, 0.8 | 0.92, 0.84, 0.75 |
| that, and a heap that grows sooner | 14.9, 13.6, 11.3 | 9.7, 8.6, 7.6 | 7.6, 7.0, 6.8 | 0.9, 0.8, 0.6 | 0.49, 0.49, 0.51 |

- **One build ranges from 12.5 to 20.1 s,** so the two single runs showed no regression.
- **The first run on each new virtual machine was its worst.** Its pauses were longer, at the hubs and in the lab. Memory that a guest has never touched is the likely cause: in a profile, up to half of a pause's CPU was the kernel's while the heap grew.
- **The other late runs were late at the sites.** A batch took over 10 s to get into a frame, though no frame waited over 4.3 s at a hub. With the mended estimate, that came only in a first run. Five runs are little proof.

## The start at 300 sites

The two commits ran in turn on a quiet machine. 32dbdf62 has the smaller inlining, the sites' mended link estimate and the other changes of that day. The estimate probably gains most.

```
bin/skycube bench --light --sites 300 --queries 10000 --follow 1000 --followed-refresh 1 --seconds 45 --settle 20 --audit-seconds 5 --seed 8161
```

| | p50, s | p99 | stalest | cores | of those, compiling | kB a site-minute |
| --- | --- | --- | --- | --- | --- | --- |
| 3fd3fde1 | 16.4 (first), 8.8, 8.9 | 50.8, 32.0, 28.9 | 62.5, 45.4, 41.7 | 6.6, 6.9, 6.9 | 0.38, 0.37, 0.37 | 763, 1,124, 999 |
| 32dbdf62 | 9.8, 8.5, 7.7 | 24.1, 19.6, 18.7 | 39.0, 32.6, 29.7 | 6.8, 6.9, 6.7 | 0.17, 0.17, 0.16 | 1,200, 1,385, 1,369 |

**Every run broke the 15 s.** The short audits found no wrong answer in 37 finals of 32dbdf62. The first run also had its cores held back for 36 s in all, and 456 windows that were not final in time.
Both commits' hubs had up to 15.8 GB resident, with a heap of 14 GB. The time after the start was not measured.

## What lost

- **A commit that waits for the decoders.** By reading, a frame that comes during a long turn waits two and a half turns, since its decoding begins a moment before the next commit. Waiting up to 0.5 s for
  small batches should have saved one. The wait did not fall, so the hubs are short of cores then, and not of turns. It is `lab/patches/commit-awaits-decoders.patch`, with its tests.
- **A heap that grows sooner** (`-XX:MinHeapFreeRatio=65 -XX:GCTimeRatio=49`) saves 0.3 cores. But a hub then had up to 15.5 GB resident in place of 11.7, which a machine of 16 GB cannot spare.

## Why two cores stay idle

One hub with 100 sites was profiled on the busy machine, which made it about four times slower. No part of its own code is large.

| the hub's thread | share of its time |
| --- | ---: |
| commits, with the workers | 33% |
| evaluations, with the workers | 28% |
| visits of plans | 11% |
| tidying | 8% |
| its status, for alerts and requests | 4% |
| orders | 4% |

About a third of that thread's CPU is work that no worker shares, in over twenty places of at most 4% each. On the quiet machine it waits for a core for 18% of the time, since seven decoders and
seven workers want the cores in the same moments. Spelling new names is two fifths of the decoders' first 30 s, but only a tenth of the hub's, which is why [rationing them](restart-in-a-flood.md) gained nothing.

**Next:** fewer reports, by wider bundles, remain the only large factor. A lower priority for the decoders' threads was not tried.
