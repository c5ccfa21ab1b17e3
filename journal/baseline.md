# The baseline

Commit `7496643`, tagged `baseline`, is the first on which the referee's `smoke`, `steady` and `operators --scale 0.1`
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
at once, which later commits put off for twelve hours ([standing-roll-up](standing-roll-up.md)): that is about 0.9 of
its CPU figure, and none of theirs.

On an 8-core machine, which is too small for it, `steady` gave 3,660 kB and 8.11 CPU-s and made six windows final late.

To time a checkout against it: `git worktree add ../baseline baseline`, then `bin/skycube bench --project ../baseline`
and `bin/skycube bench` in turn. [docs/performance.md](../docs/performance.md) has the results.
