# A site's CPU

## The problem

A site's three nodes may use 3.5 CPU-seconds per million records with 3 queries and 6 with 400, over the first 240 s at
200,000 records/s. Quiet machines showed 4.3 and 7 to 8, but 2.3 at five times the rate, so the excess was by the call, by
the wake-up and in warming up.

All figures are from the referee with one site, on a 32-core virtual machine that others kept at a load of 30 to 230. The
two sides of a pair ran at the same time, once. **Figures of different pairs cannot be compared.** Times by thread are from
`/proc/PID/task/*/stat`, and shares from `perf record` with `jcmd PID Compiler.perfmap`. To repeat a pair without the
referee, run `bin/skycube bench --sites 1` from two builds at once.

## Where it stands

| 3 queries, 240 s | before | after |
| --- | ---: | ---: |
| CPU-s per million | 4.55 | 3.69 |
| receipts, p50 and p99, ms | 33, 305 | 49, 291 |
| largest node, resident MB | 1,013 | 1,482 |

That is 19% less, and **not yet 3.5 on this machine**. *After* had a cap on the young space, Netty kept from the optimiser
and 8 MB of gathered batches. All three were changed afterwards, for the reasons below, and the final mix has not been run
for 240 s. With 400 queries the aim is missed: see the end.

By thread, in CPU-seconds since the processes began:

| | before | after |
| --- | ---: | ---: |
| HTTP requests: parsing and encoding | 49.8 | 43.2 |
| Ratis: its log, its senders and applying | 45.5 | 25.8 |
| Netty | 33.7 | 30.1 |
| the two compilers | 38.1 | 23.5 |
| cube | 19.5 | 21.1 |
| collector's pauses | 1.8 | 10.5 |

## What was kept

These went in together, so only the table above measures them:

- **Columns are unpacked when a view asks.** zstd was 8% of the profile, and no headline query reads a path.
- **Entries are up to 70 ms apart** while many producers share them, and 40 ms for a lone one, whom a wait only slows. It
  cost the median receipt 16 ms. A parcel ends before it would need a second entry.
- **Native TLS** on the log's port, with the JDK's as a fallback. The guess was that TLS was dear. It was under 1% of the
  profile once compiled, so the gain can only be in warming up.
- **No Ratis metrics**, no flow-control pings on forwarded batches, and fewer copies of a batch's bytes.
- **The parser guesses each member's name** from the line before.

These had a pair of their own:

| pair | with | without |
| --- | ---: | ---: |
| large pages and a young space of 160 MB; 90 s, CPU-s per million | 5.12 | 5.80 |
| page faults in that pair's first 30 s | 7,000 | 422,000 |
| Ratis, Jetty, Jackson and parts of the JDK kept from C2; 90 s, CPU-s per million | 4.43 | 4.91 |
| batches gathered, 3 MB, and a small heap; 400 queries, the cube's CPU-s in 110 s | 76.5 | 92.9 |

[site-log](site-log.md) found that keeping libraries from C2 lost; its list included TLS, whose ciphers are fast only
there. Excluded code is still profiled until it is hot enough for C2, so the launcher makes that come five times sooner.
Jackson and streams were taken off the list, since some paths run them for each record.

**Gathering.** A batch has 2,500 records and touches 200 tables, all of which have left the cache by the next. Batches now
wait and are totalled as one, with a joined dictionary. With 3 queries it gains a tenth of the cube's time at most.

## What lost

- **Netty kept from C2.** It saved 5.9 s of compiling and had cost 3.7 s by second 135, with 0.03 cores for ever after.
- **A cap on the young space.** It seemed to lower memory in short runs. Over 240 s it promoted what would have died young:
  see the collector and the resident memory above. With a first heap of 200 MB as well, nodes stayed at 420 to 600 MB
  against 1,000, for 0.045 cores more. An operator who is short of memory can set `-Xms200m -XX:MaxNewSize=150m`.
- **Gathering 120,000 records** instead of 32,000 took 7% more off the cube, but gave the collector more to do.
- **A plain array of counters for small values** in a distribution. The latencies are microseconds, so few were small.

Touching the heap's pages at the start would have moved some seconds out of the measured span and saved none.

## What is left

With 400 queries, over 240 s; the shipped mix, which gathers and leaves the heap to G1, was not run:

| | CPU-s per million | receipt p99, ms | largest node, MB |
| --- | ---: | ---: | ---: |
| gathering, with `-Xms128m -XX:MaxNewSize=150m` | 7.69 | 382 | 1,574 |
| neither | 8.34 | 678 | 2,584 |

So the small heap, which lost with 3 queries, may well win with 400. Nearly half of the time is the three cubes,
most of that in finding a group's row, and one view by domain and path has a row for nearly every record. Only
[followers](followers.md) that leave such views to the leader would change that much, at the price of a slower takeover.

Not tried: one stream for forwarded batches, fewer hand-offs inside gRPC and Ratis, an ahead-of-time cache, and tables
that begin at their predecessor's size.
