# The site's log: entries, writes and seals

Area: ingest and the site's log.

All figures are from one 32-core machine that other work kept at a load of 70 to 150. Variants ran side by side, so their
ratios mean something; absolute CPU and tail latencies are inflated.

## How many Raft entries

Ratis costs by the entry, and a site takes 80 batches a second. The leader therefore waits a fixed time between entries,
unless half a megabyte is ready. One site, eight producers, 40,000 records/s:

```
SKYCUBE_JAVA_OPTS=-Dskycube.log.paceMillis=N bin/skycube bench --sites 1 --producers 8 --rate 40000 --seconds 150
```

| pace, ms | receipt p50, ms | cores of Ratis, gRPC and the log's threads, three nodes, seconds 110 to 140 | site CPU-s per million, whole run |
| ---: | ---: | ---: | ---: |
| 0 | 15 | 0.32 | 21.2 |
| 20 | 30 | 0.32 | 20.1 |
| **40** | 47 | 0.24 | 16.3 |
| 80 | 78 | 0.19 | 14.2 |

The p99 was 470 to 520 ms in all four, so it was the machine's and not the pace's. 80 ms saves another twentieth of a core,
but a producer sends one batch at a time, and one that sends every 100 ms would have next to no slack. Even at pace 0
batches merge whenever they arrive while an entry is being proposed.

A batch can be 16 MiB. Ratis sizes its write buffer and each of eight requests per follower by the largest entry, which
does not fit a 256 MB heap, so parcels are cut into pieces instead.

The pieces were 1 MB at first, until `LimitsTest.batchesAreRefusedWhileTheLeaderCannotKeepUp` failed at a load of 230. The
logs showed a healthy leader deposed: its first piece had not reached either follower after 2 s, and heartbeats go by the
same stream. With the test and its three nodes held to one core (`taskset`), the two sizes side by side:

| piece | runs | failed | runs with a second leader |
| --- | ---: | ---: | ---: |
| 1 MB | 13 | 4 | 3 |
| **256 KB** | 13 | 0 | 0 |

Pieces have since grown to 384 KB, with which the same 13 runs passed ([site-cpu](site-cpu.md)).

A longer election timeout would have slowed every real takeover. The price is an entry more for each 256 KB of a parcel,
and was not measured. A leader that stalls for over a second can still be deposed, which that test does not allow for.

## Preallocation wrote twelve times the bytes

Ratis fills each log file with zeros 4 MB ahead. The guess was that this doubles the log's writes. In the run above, with
the default and with 4 KB, `write_bytes` in `/proc/PID/io` after 140 s was:

| preallocation | written by each node |
| --- | ---: |
| 4 MB | 3.69 to 3.74 GB |
| 4 KB | 0.31 GB |

That is about a megabyte for each fsync of some 40 KB. The likely cause is that the kernel caches the zeros in large
pages and counts, or writes, a whole one each time; that was not confirmed at the device. Median latency was the same.

## Where the CPU goes

At 200,000 records/s, in seconds 60 to 80, by thread: 1.44 cores for the site, of which the log had 0.43 and the JIT
compiler 0.41. At 2,000 records/s the compiler still had 0.32 and the log 0.27. So most of the log's cost is per call and
not per record, and a short run mostly measures warm-up. Keeping Ratis, Jetty, Jackson and TLS from the optimising
compiler was tried, and lost: 16.6 against 16.3 CPU-s per million, and 0.31 against 0.24 cores for the log once warm.

[site-cpu](site-cpu.md) goes on from here.

## Records stay in the bytes they travelled in

A batch is encoded once, where it arrives. Segments append those bytes behind a 48-byte head, so storing costs a checksum
and a write. Parquet would let other tools read the files, but all three nodes would have to encode every record again,
and their files would have to come out the same for one to repair another. It was not built; `GET /v1/records` exports.

The index is by slice and not by batch: a day has 17,280 slices but 7 million batches.

## Sealing

The rules are in `docs/site-log.md`. Three were not in the first design.

- **Requests inside a node.** The first version allowed 250 ms between a record's last punctual moment and the log. An
  independent check found late records in two of three fault-free starts: a producer's *first* batch, which no producer's
  hold covers yet, took 2.5 to 3.2 s in a cold, busy node. A longer margin would delay every final answer and still be a
  guess. Now each node reports the age of its oldest request, and the leader asks afresh just as a slice falls due.
- **A producer's progress** is the upper quartile of 16 of its batch's times. With the newest time, one record from the
  future would pass for a whole backlog; with the oldest, one late record would hold the seal.
  That was not enough: an independent check sent a backlog of which 15% had stray times, four strays fell into one
  sample, and the seal jumped over 17 batches of punctual records. Records from the future are now left out of a sample of 64.
- **A failed node's hold** fixes a time to seal up to, rather than stopping seals. Otherwise a node that crashes every
  ten seconds would stop all final answers.

A site that is overloaded, with no node failing, does make records late: a producer that falls behind and gains nothing
for 15 s loses its hold.

## How often to checkpoint

By bytes alone, a quiet site replays thousands of small entries in a cold JVM. With a checkpoint each minute, the referee's
`crashes --scale 0.2` once took 11 s from all three restarted nodes being in touch to serving, at a load near 200. The
interval is now 20 s. Replay is the likely cause, and the gain was not measured apart.

## Failures that changed the system

`aFollowerTakesTheLargestBatchAndTheCatalog` failed at a load of 135: 12 MB took longer than the fixed 5 s that a node
waited for the leader. A producer would have sent that batch again for ever, so the wait now grows with the size.

`aFailedWriteToTheRaftLogIsWaitedOutOnlyIfTheDiskIsFull` failed because zstd unpacks its native library at the first
batch, and a full disk then stopped the node. The library is now loaded at the start.

The independent check's `leaders` found three punctual batches booked late. Seals wait for a producer that is behind, and a
batch that was refused with 409 had counted as that producer catching up. Only a batch that gets a receipt counts now.

## A failure that was the harness's

`aLeaderThatWasPausedForOverAMinuteGivesWayAndLaterFollows` once found its paused node gone. That node's log showed that it had
been woken after 19 s of the 63, and its calls ended 350 ms later. The tests were running in the background of a shell. When
such a shell ends, its process group is orphaned, and the kernel sends SIGHUP and SIGCONT to a member that is stopped.

| while the leader is paused, the shell ends | the leader | the other two, and the test |
| --- | --- | --- |
| as it was | wakes, logs the same two lines, and exits with 129 | go on |
| with SIGHUP ignored | wakes early, and follows | go on |
| with each node in a process group of its own | stays paused, and follows once it is resumed | go on |

Ignoring the signal would have let the test pass on a shorter pause than it claims, so `NodeMain` takes a group of its own. It
stays in the session, so that a paused node still ends if the test is killed. No limit, time or load was changed.

## The details in release 0.4

**From a batch to its receipt.** The leader merges the batches that arrive within 40 to 90 ms into one Raft entry. Once two nodes have synced it, each appends the batches to a
record file, or *segment*, and the receipts go back.

A node counts as one of the two only if it could serve without the leader. So **a site saves only while two of its nodes
have all their record files.**

| limit | beyond it |
| --- | --- |
| batches waiting at a node: 1/32 of the heap, at most 64 MB | 429 |
| the wait for an election: 3.5 s | 503; the batch may yet be saved |
| the wait for the leader: 5 s, and 2 s more for each encoded megabyte | 503; the batch may yet be saved |

The log also holds the catalog, and the site's votes. A site votes even while it is flooded,
its disks are full, or a hub refuses its reports.
