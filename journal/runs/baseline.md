# The baseline

Area: tests and the lab.

Commit `7496643` is the first on which the referee's `smoke`, `steady` and `operators --scale 0.1`
were run, and each ended with `violations 0`. It already withholds and asks, since the protocol was built whole; what it
lacks is the learning codec (its frames are named rows under zstd) and all tuning. So it is a harder baseline than plain
partials, which the referee puts at 8,537 kB for `steady`.

The machine had 32 cores, but others held it at a load of over 100. Bytes can be trusted; times and CPU are too high.

| | `smoke` | `steady`, seed 1237327354 | `operators --scale 0.1`, seed 1881151965 |
| --- | ---: | ---: | ---: |
| wide-area kB per site-minute | 218 | 3,769 | 3,228 |
| between the hubs, kB per site-minute | 203 | 3,323 | 2,582 |
| freshness p99 and max, s | 5.6, 6.2 | 5.9, 8.7 | 7.4, 14.4 |
| share of open answers exact, where promised | 1 | 0.44 | 0.98 |
| receipts p99, ms | 512 | 3,064 | 918 |
| site CPU-s per million records | 404 | 6.97 | 55.4 |
| largest site node and hub, resident MB | 370, 256 | 2,367 and 1,119 | 2,294 and 1,494 |

At small rates the CPU figure is the JVMs' warm-up divided by few records. The baseline also makes the standing roll-up
at once, which later commits put off for twelve hours ([standing-roll-up](../decisions/standing-roll-up.md)): that is about 0.9 of
its CPU figure, and none of theirs.

On an 8-core machine, which is too small for it, `steady` gave 3,660 kB and 8.11 CPU-s and made six windows final late.

To time a checkout against it: `git worktree add ../baseline 7496643`, then `bin/skycube bench --project ../baseline`
and `bin/skycube bench` in turn. [The list of runs](runs-of-the-first-releases.md) has the results.

## Timed alternately

On a quiet machine of 32 cores, three runs each and a new seed for every run, with the workloads cut to 120 s. So short a
run still pays for names that cross only once, which is why its bytes are above those of a full run. No run had a violation.

| | baseline | later |
| --- | ---: | ---: |
| `steady`, against 5acbecd: kB | 3,531; 3,680; 3,413 | 359; 349; 366 |
| CPU-s per million records | 8.0; 9.0; 8.6 | 4.4; 4.9; 4.9 |
| freshness p99, s | 5.4; 5.4; 5.4 | 5.7; 5.7; 5.6 |
| `operators`, against 562f054: kB | 9,011; 9,485; 8,594 | 662; 635; 607 |
| CPU-s per million records | 17.1; 15.8; 16.5 | 12.2; 11.1; 12.4 |
| receipts p99, ms | 395; 174; 175 | 110; 109; 122 |

Bytes fell to a tenth and a fourteenth, at the price of a quarter of a second in `steady`. We had aimed at 3.5 and 6
CPU-seconds, and missed both.

After [followers began to copy panes](../decisions/followers.md), `steady` was timed alternately again, at its full length:

| | baseline | c7aca85 |
| --- | ---: | ---: |
| kB per site-minute | 3,722; 3,666; 3,791 | 297; 289; 293 |
| CPU-s per million records | 8.77; 7.09; 7.13 | **3.70**; 3.36; 3.30 |
| freshness p99, s | 5.4; 5.4; 5.4 | 5.6; 5.7; 5.7 |
| receipts p99, ms | 237; 86; 80 | 103; 100; 98 |
| largest site node, MB | 2,378; 2,369; 2,384 | 1,091; 1,111; 1,111 |

One run in three is still over the 3.5.

And once more, after the work on [the hub's throughput](../decisions/hub-throughput.md):

| | baseline | 530726c |
| --- | ---: | ---: |
| kB per site-minute | 3,647; 3,498; 3,554 | 290; 299; 298 |
| CPU-s per million records | 7.57; 6.46; 7.88 | 3.37; 3.26; 3.22 |
| freshness p99, s | 5.4; 5.4; 5.4 | 5.5; 5.5; 5.6 |
| receipts p99, ms | 179; 72; 104 | 108; 100; 98 |

And after cursors had begun to go to disk:

| | baseline | c6d74f3 |
| --- | ---: | ---: |
| kB per site-minute | 3,991; 3,572; 3,819 | 294; 297; 283 |
| CPU-s per million records | 8.10; 6.67; 6.77 | 3.38; 3.41; 3.48 |
| freshness p99, s | 5.5; 5.4; 5.4 | 5.5; 5.5; 5.5 |
| receipts p99, ms | 184; 76; 75 | 98; 110; 99 |

And at the end, cut to 120 s again, so that it compares with the first table and not with the last three:

| | baseline | 6e9e617 |
| --- | ---: | ---: |
| kB per site-minute | 4,310; 3,591; 3,621 | 368; 369; 371 |
| CPU-s per million records | 8.20; 8.82; 7.79 | **3.68; 4.25; 4.16** |
| freshness p99, s | 5.5; 5.4; 5.4 | 5.5; 5.5; 5.6 |
| receipts p99, ms | 248; 201; 94 | 104; 144; 111 |

No run had a violation. All three are over the 3.5 CPU-seconds, which was set for a run twice as long, where compiling counts half as much.

## Every workload

On 6e9e617, at full rate, once each, with no violation. `steady`, `capacity` and `sixty` had a machine of 32 cores to themselves.
`outage` had 12 cores of it and the others 16, beside other runs. CPU per record means little where a site takes few.

| workload | seed | kB per site-minute | freshness p99, max, s | CPU | backfill, s |
| --- | --- | ---: | ---: | ---: | ---: |
| `smoke` | 136411010 | 67 | 5.5, 5.9 | | |
| `steady` | 1297690686 | 294 | 5.5, 6.1 | **3.7: we aimed at 3.5** | |
| `steady-bounded` | 732272085 | **131: we aimed at 110** | 5.6, 6.4 | 3.8 | |
| `operators` | 196138955 | 545 | 5.9, 8.4 | 5.7 | |
| `capacity` | 1900358298 | 545 | 5.3, 5.9 | 2.2 | |
| `squeeze` | 748704648 | 555 | 5.9, 8.4 | 5.2 | 7 |
| `flood` | 568981075 | 2,983 | 8.2, 9.9 | 4.5 | 9 |
| `starve` | 722850070 | 10,360 | 8.6, 12.2 | 7.6 | 54 |
| `outage-short` | 1198290381 | 259 | 5.4, 6.0 | 3.4 | 4 |
| `outage` | 397648652 | 343 | 5.6, 13.3 | 7.3 | 71 |
| `crashes` | 618023268 | 390 | 6.5, 13.4 | 13.3 | 5 |
| `sixty` | 289756024 | 53 | 5.8, 7.1 | | 7 |

Against the same table for c6d74f3 (`git show a916592:journal/baseline.md`), bytes are within 4% everywhere, and CPU is 9 to 24% higher. That
was another machine, and we did not time the two commits side by side. The worst freshness in `crashes`
rose from 8.9 s and in `outage` from 12.3 s. Both now lie just under [the longest hold](../decisions/narrow-bounds.md#orders-that-went-down-a-cut-way), which is probably the price of narrower bounds.
