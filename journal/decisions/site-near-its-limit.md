# Bringing a site nearer its hardware's limit

Area: ingest and the site's log.

**The problem.** A record cost a warm site's three nodes 3,900 ns over plain HTTP, and half of that was replication. From measured parts the roofline is about 600 ns:
receiving 110, parsing 165, encoding 90, two TLS copies 50, syncs 45, totalling 100 and wake-ups 40. The cluster benchmark hid part of the cost, since it has short lines, no
HTTPS and few producers. `bin/skycube site-cost` has all three.

## What changed

"Trial" is the gain of a throw-away patch by itself, switched on and off in one warm site of the last release. It is not a measurement of this code.

| change | trial | why this form |
| --- | ---: | --- |
| Blocking TLS sockets in place of gRPC | −12% | A feeder writes and reads on its own thread. All of gRPC went, so that each guard exists once. Ratis's Netty transport has no TLS, and its data streaming doubled an entry's cost. |
| A busy leader tells of a commit with the next entry | not tried | gRPC's feeder sent a second request for each entry. A follower now applies up to 130 ms later under load. Receipts come from the leader, and do not wait for that. |
| Entries up to 90 ms apart | −17% | At 170 ms receipts took 350 ms at p99. A fixed 90 ms would let a producer with ten batches a second gain only a ninth on the clock, so `EntryPace` keeps 40 ms for a backlog. |
| Entries of up to 500 kB | with the above | 90 ms of 200,000 records a second fit. A megabyte has deposed starved leaders, and is a humongous object in a heap of 2 GB. |
| Producers move to the leader | −12% | It is a header, since the body of a receipt must be the same when a batch is repeated. |
| Binary batches from the shipper | −27% | The body names the hash of its lines, so the shipper converts as it sends and can fall back to lines, with no change to its state. Only lines are ever rejected one by one, so no rule is written twice. |
| zstd's contexts are used again | none seen | Making them was 1% of the profile with forty producers. |
| Segments are scanned side by side | 2 to 4 times faster | The caller scans too, so the simulator needs no thread. All scans share three helpers. Only the columns in use are unpacked, and one view's batches are not joined. |

## What it gained

[Timed in turn on a quiet machine](../runs/runs-of-the-first-releases.md#long-lines-over-https), binary batches to the leader cost 47% less than the last release's lines. **For lines, no gain showed beyond the runs' range** in the
measured ten seconds, though the first 22 s cost 26% less (8,247 against 11,197 ns), and whole runs, with hubs and load, 17% less. That is far short of the trials' sum, and of the 1,900 and 1,300 ns that were wanted.
The cause is not known. The nodes were still young, and the JDK's ciphers now have to be compiled where gRPC's were native; wake-ups also cost more on 32 idle cores than on four busy ones. Profile
it there, after five minutes of warm-up. The changes were not timed one by one.

## Rough figures

One run each, side by side on the same four cores of a busy machine, with `site-cost --warm-up 120 --seconds 20`. Read only the ratios.

| phase | ns a record, last release | now | receipts at p99, now |
| --- | ---: | ---: | ---: |
| `4` | 4,265 | 3,330 | 143 ms |
| `40` | 6,502 | 5,298 | 170 ms |
| `4,leader` | 4,535 | 3,105 | 192 ms |
| `4,leader,binary`, against lines | 4,365 | 1,977 | 110 ms |

Likewise, `--customers 10000` cost 5,575 ns against 2,753 for 400. Over 20 million records, four queries about the past took 1.9, 2.4, 2.1 and 3.2 times as long as DuckDB over Parquet.
The worst is a percentile, which scans again for each split.

## What went wrong

- **Lifting the limits on the optimising compiler** gained 11% in the trial, on a site that had long been warm. It was committed, and reverted: side by side, once, on four busy cores, with eight producers
  and short lines, a record cost 5,455, 3,697, 2,576 and 2,771 ns in the four stretches of the first 200 s, against 4,710, 3,230, 2,394 and 2,582 with the limits. A node that restarts at peak needs that CPU
  most. Try it again with the ahead-of-time cache.
- `powerLossThatTearsTheTailOnAllThreeLosesNothing` failed once on the new transport. It destroys record files that it takes for unsynced, but the first epoch's checkpoint, which a poll
  wrote up to 500 ms late, had come after the first batches and synced them. That checkpoint is now written when the epoch is applied. The test is unchanged, and can still lose that race on a starved machine.
- Six tests of the cubes failed after the parallel scan, because their proxy injected faults only into `scan`. It now reaches `pieces` too.

## The second round

### Why the first had gained so little

The account is from `/proc/PID/task/*/schedstat` and async-profiler with kernel frames, on four cores of a busy machine.

- **The benchmark made all three nodes total.** Each phase had producers with new names. The old ones fell silent, which holds the seals for 15 s and so ends the followers' rest. The measured ten seconds lay inside that: 400 ns.
- **The trial's 2,020 ns were for another load.** Its producers sent to the leader over plain HTTP, and compiling was left out. Here reading through TLS was 470 ns, and compiling 150 to 400.
- **Code that runs once a batch finds every cache cold.** zstd takes 96 ns a record for batches of 500 in a loop, and 420 in a node. Formatting one file name took 60 µs.

Eight producers with short lines and three queries, in the third minute, in ns a record for three nodes:

| parsing, dictionaries | zstd | the rest of a request | forwarding | Ratis, its log and its transport | applying, record files | totalling | uplink | compiling | polling, other | all |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 280 | 150 | 560 | 200 | 450 | 250 | 190 | 110 | 180 | 240 | 2,610 |

Of that, 22% was in the kernel, and 17% in code from the quick compiler. No one cost is large, and a request costs more than its records do.

### What was kept

All of these are rough. "Profile" compares the samples of two sites that ran side by side, and "pair" their whole CPU, once.

| change | gain by itself | shown by |
| --- | ---: | --- |
| `ReadPacer`: requests wait in their sockets, and are read together before the next entry | 3% with eight producers, 18% with forty | pair, short lines |
| Events in place of the polls for the catalog and for delayed receipts; a slower poll for recovery | 2% | threads |
| zstd with a table a quarter of the size | 1% | profile |
| Texts are looked up together, not as each line is parsed | 2% with long lines, none with short | profiles of two runs |
| A `Lead` spans from one value to the next | none seen | profile |
| One write for an entry's batches | under 1%; the kernel's fresh pages are the cost | profile |
| A follower wakes its cube for many batches at once | under 1% | threads |
| `EntryPace` remembers how many producers there are, so that one early entry does not cause more | none seen. We had taken a thread's 14 wake-ups a second for entries, of which there were 11 | the log's files |
| Code that the optimising compiler never takes leaves its profiled form sooner | not measured in this form; see below | |

### The JVM's settings

Nine sites ran side by side on a quiet machine, once, each with eight producers. The figures are ms of CPU a second for three nodes. Differences under 3% are noise.

| | first 80 s | next 80 s |
| --- | ---: | ---: |
| before this round | 979 | 573 |
| with the table's second to sixth changes | 917 | 543 |
| and the ahead-of-time cache | 871 | 518 |
| and that cache, without the limits on the optimising compiler | 1,170 | 614 |
| and streams, TLS and more kept from the optimising compiler, with lower thresholds | 873 | 525 |
| and the serial collector with 24 MB for new objects, to stay in the cache | 935 | 596 |
| and two collector threads, two copies at most, 600 MB for new objects | 842 | 534 |
| and one carrier for virtual threads | 863 | 527 |
| and a cheaper optimising compiler: no vectors, no unrolling, no traps | 959 | 572 |

The cache cut compiling from 156 to 92 in the first 80 s. Releases have it. Checkouts do not, because training takes over a minute for each build. One carrier would let an export hold up all receipts.
Fewer collector threads and copies, with a heap that is not shrunk at the start, were committed and then reverted: a whole run showed no less time in the collector, and 2.2 GB resident against 1.2.

### What it gained

Three runs each, in turn, on a quiet virtual machine of 32 cores (AMD EPYC): the median and range of ns a record. The nodes were under two minutes old, compiling is included, and
[sorting](sorted-segments.md) had not begun. The worst run of f884822 waited long for its host. Only the count of records was checked. Receipts took at most 141 ms at p99.

```
bin/skycube site-cost --warm-up 48 --seconds 10 4,leader,binary 4 40
```

| 200,000 records/s over HTTPS from | f884822 | now | ratio | wanted |
| --- | ---: | ---: | ---: | ---: |
| four producers, as lines | 4,265 (3,820 to 5,730) | 3,142 (2,990 to 3,180) | 0.74 | 0.49 |
| four, in binary to the leader; for f884822 as lines | 4,110 (3,685 to 6,476) | 1,552 (1,498 to 1,553) | 0.38 | 0.33 |
| forty, as lines | 6,555 (6,475 to 10,169) | 5,227 (5,225 to 5,768) | 0.80 | 15% above four |

**None of the three aims is met.** These are single runs:

| run | result |
| --- | --- |
| `site-cost --rate 2000000 --queries 400 --warm-up 20 --seconds 300 16`, on the quiet machine, with the three nodes on 8 cores and heaps of 4 GB | 1.98 million records/s at 3,133 ns each. Receipts took 589 ms at p99. The count was right; answers were not followed. |
| One site, eight producers, short lines, 240 s from the start; rough | 2.75 CPU-s per million with three queries, against 3.02 before this round. With 400 it was 4.35, and no gain showed. The aims are 2.2 and 3.3. |
| `site-cost --customers 10000 --http --short-lines 8`; rough | 4,073 ns. It was not run beside 400, but three queries cost over 2,500 at that age, so it is within twice. |
| `bench --sites 1 --seconds 120 --peer lab/flink/run`; the CPU is rough | 333 kB a site-minute and 2.24 CPU-s per million, against Flink's 18,978 and 6.66. No violations. |

At ten times the rate a record cost no less, though the costs of an entry and of a request are then spread thinly. The 400 queries explain only part of that. Profile that run first.

### What is left

- **A request costs about 0.6 ms besides its records,** in Jetty, virtual threads and their wake-ups. A thread for each producer's connection, with a parser for only this route, might save a tenth of a site's CPU. It would be a second HTTP server.
- **Ratis takes about 7 ms an entry** over three nodes: a checksum in plain Java, zeros written before each entry, and several hand-overs between threads.
- **The JDK decrypts TLS in place,** which passes by its fast routine for GCM: 110 ns a long line. Jetty reads one record for each system call: 200 more.
- **A named producer's body is copied,** in case its bad lines must be listed again: 60 ns a long line.
- Gathering 12 MB of batches instead of 3 gained nothing in `views leader --queries 400`. zstd's quicker levels save a fifth of its time and add 4 bytes a record, which cost more than that.

## The third round

**Nothing was changed, and no aim is met.** Two profiles of young sites, with kernel frames, found no large cost but compiling. That was 27% of the first 80 s with short lines, though attaching the profiler adds to it.
These shares bound what each remaining idea could gain. Most would also touch a safeguard.

| cost | share | what removing it takes |
| --- | ---: | --- |
| reading long lines one TLS record at a time | 5%, over half of it the loopback's own work | larger buffers, which the limits on connections must then count |
| decrypting them | 4% | native TLS, or a JDK that does not decrypt in place |
| compressing a batch's texts | 2 to 3% | more bytes on every disk |
| the leader's check of a forwarded batch | 1.5% | a bad entry could then stop all three nodes |
| the copy of a named producer's body | 1% | a repeated batch might have to be sent a third time |
| Ratis's checksum in plain Java | 0.7% | a patched Ratis |

Two pairs ran side by side on four cores, once each, so they are rough: `site-cost --http --short-lines --warm-up 50 --seconds 40 8`. The figures are ns a record, with the change and without it.

| change | first 50 s | next 40 s |
| --- | ---: | ---: |
| the ciphers are compiled ten times sooner (`CompileThresholdScaling` for `com/sun/crypto/provider`) | 3,648 and 3,771 | 2,601 and 2,650 |
| that, and `-XX:+UseParallelGC -XX:ParallelGCThreads=2` | 3,257 and 3,644 | 2,420 and 2,561 |

The first is within the noise. The second gains 11% and 6%, with the same receipts at p99, and is the next thing to try. It was not taken, because that collector stops a node for each full collection. A flooded node asks for those
to free its spill, and a pause of a second can cost a leader its lead. It needs runs under a flood first.
