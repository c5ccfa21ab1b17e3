# Bringing a site nearer its hardware's limit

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

[Timed in turn on a quiet machine](../docs/performance.md#long-lines-over-https), binary batches to the leader cost 47% less than the last release's lines. **For lines, no gain showed beyond the runs' range** in the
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

## What is left

The last release's profile with HTTPS and forty producers, in ms of CPU a second of 1,067: reading the body through TLS 82, `TextDictionary` 77, zstd 57, the rest of parsing about 60, and `Samples` 43.

- **Many small producers.** With forty, zstd takes 97 ms of CPU a second to compress small dictionaries, and most of the rest is Jetty's work for each request.
- **A Java client** for binary batches, with retries. Only the encoder exists.
- **The ahead-of-time cache** (trial: −19% in the first minute). `bin/dist` would train it. Its name should hold a checksum of the jars, since the JVM runs a stale one silently.
- **A parser that learns a line's shape** (trial: −2%), sorted segments, and events in place of the remaining polls.
- **An earlier roll-up** changes `Horizon.afterSeal`, which is replicated state, and costs a young site the 740 ns a record that an old one pays. It wants the cheaper pass over sorted segments first.
