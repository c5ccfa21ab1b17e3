# A site's CPU

Area: ingest and the site's log.

## The problem

A site's three nodes may use 3.5 CPU-seconds per million records with 3 queries and 6 with 400, over the first 240 s at
200,000 records/s. Quiet machines showed 4.3 and 7 to 8, but 2.3 at five times the rate, so the excess was by the call, by
the wake-up and in warming up.

All figures are from the referee with one site, on a 32-core virtual machine that others kept at a load of 30 to 230. The
two sides of a pair ran at the same time, once. **Figures of different pairs cannot be compared.** Times by thread are from
`/proc/PID/task/*/stat`, and shares from `perf record` with `jcmd PID Compiler.perfmap`. To repeat a pair without the
referee, run `bin/skycube bench --sites 1` from two builds at once.

The first round is told next. [The second](#the-second-round) met the aims.

## Where the first round ended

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

## What the first round left

With 400 queries, over 240 s; the shipped mix, which gathers and leaves the heap to G1, was not run:

| | CPU-s per million | receipt p99, ms | largest node, MB |
| --- | ---: | ---: | ---: |
| gathering, with `-Xms128m -XX:MaxNewSize=150m` | 7.69 | 382 | 1,574 |
| neither | 8.34 | 678 | 2,584 |

So the small heap, which lost with 3 queries, may well win with 400. Nearly half of the time is the three cubes,
most of that in finding a group's row, and one view by domain and path has a row for nearly every record. Only
[followers](followers.md) that leave such views to the leader would change that much, at the price of a slower takeover.

## The second round

It began at 4.4 with 3 queries, 10 to 11 with 400, and 3.56 at a million records a second. It ended with these, one run each
of the referee's workloads, on ten cores of the same busy machine:

| workload | CPU-s per million | aim | receipt p99, ms | largest node, MB |
| --- | ---: | ---: | ---: | ---: |
| `steady` | 3.03 | 3.5 | 137 | 1,117 |
| `operators` | 4.75 | 6 | 229 | 2,424 |
| `capacity` | 2.12 | 3 | 300 | 1,424 |

The figures before were taken at other times. Runs of one site for 120 s, with more of them warm-up and more load beside
them, gave 3.6 to 4.3 with 3 queries, receipts of over 400 ms at p99, and 5.3 with 400 queries.

Later runs, each with a new seed, gave 3.70, 3.36 and 3.30 for `steady` on a quiet machine, so its aim is met only just;
4.45, 4.66 and 4.77 for `operators`; and 2.03, 2.14 and 1.96 for `capacity`. A fourth `capacity` shared its disk with two
other clusters, and its receipts took 1.9 s at p99, against 50 to 63 ms alone.

Five times the records cost only 2.5 times the CPU. At the usual rate, then, most of it is still by the call: a thread
that wakes finds the caches cold. The parser takes 175 ns a line in a loop, and about 450 in a node.

**[Followers copy the leader's panes](followers.md)** instead of totalling. That is most of the gain. In 120 s the followers'
cubes went from 5.6 CPU-seconds each to 0.9 with 3 queries. With 400 they take 1.2, beside the leader's 40.

**Fewer wake-ups**, together 4.43 to 4.28 in a pair of 120 s, although the collector happened to cost the second side 0.18 more:

- Time limits are looked at five times a second (`Deadlines`). `orTimeout` woke a thread twice for each batch.
- A forwarded batch is queued by the thread that read it, and an entry goes to Ratis without its client thread.
- An entry holds 384 KB, which is what 70 ms bring at the usual rate. [site-log](site-log.md) had found 1 MB too much for
  a starved node; its test on one core passed 13 times of 13 with 384 KB.
- The proposer sleeps until an entry is due or full, and Netty looks for no leaks. Neither showed in the profile.

**Cache misses.** These are samples of 1 ms in 40 s, from runs at different times, so each stands beside a yardstick:

| | before | after | yardstick, before and after |
| --- | ---: | ---: | --- |
| a batch's dictionary is cleared just before its use, which fetches it, not just after | 1,265 | 326 | the parser: 1,977 and 1,257 |
| merging one table into another fetches 64 keys ahead: lookups on the link's thread | about 4,200 | about 1,000 | the same |

A group is also counted once for a whole gathering, not once a record. That was 2.5% of `views follower --queries 400`, which
is within its noise.

**The heap.** G1 shrinks it to about three times what is live, which at a resting follower is little. In four nodes of nine
the collector then took 4 to 5 CPU-seconds in 240 s, against 0.4 to 1.1. `MaxHeapFreeRatio=90` leaves it ten times. In a run of 150 s with it, none of nine took over 1.3.

### What lost, or was guessed wrong

- **Hashing, comparing and copying a text as four overlapping words**, without a branch on its length: 178 ns a line against
  171. The dictionary was slow because it was cold, not because of branches.
- **The JVM's usual inlining** for the parser: 173 ns against 186, and 395 against 397 for long lines.
- **`-Xms200m` with three collector threads:** 4.18 against 4.28, and 5.23 against 5.30 with 400 queries. Too little for
  a flag that fails with a smaller heap.
- **Heartbeats after each commit** were to be cut, but Ratis sends none.
- **Flags for a cold start on starved cores.** Three sites with 400 queries on six shared cores missed the 15 s alike, with
  25, 22 and 26 s: as it was, with a larger heap, and with fewer collector threads too. Compiling was 15 of each site's
  first 51 CPU-seconds. Seals are held on such a site, so its followers total as well.

### What is left

With 3 queries: requests 27%, Ratis with gRPC and Netty 39%, compiling 13%, the cube 7%. Netty is about two fifths of the
optimising compiler's time, and Ratis's checksum, which is in plain Java, 1.4% of all. With 400, the leader's cube is a quarter.

Not tried: one stream for forwarded batches, an ahead-of-time cache, coarse views derived from finer ones, and tables that
begin at their predecessor's size.
