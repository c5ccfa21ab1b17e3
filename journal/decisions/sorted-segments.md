# Sorting record files once they have ended

Area: ingest and the site's log.

**The problem.** Records rested in the bytes in which they travelled: 21 bytes each, or 360 GB a day on each of a site's three disks. Every batch had its own dictionaries, so a scan
decompressed and looked up nearly every text again, and could skip nothing. Queries about the past took 1.9 to 3.2 times as long as DuckDB over Parquet.

**The floor.** A generated record has about 15 bits of latency, 18 of which object was asked for, 2 of status, and its share of new paths and sizes, about 3 bytes. That is 8 bytes or a little less.

## The options

The first three are from a throw-away trial on 18 million generated records and 55,460 real ones.

| format | bytes, generated | bytes, real | ns to write a record | |
| --- | ---: | ---: | ---: | --- |
| Parquet | 16.7 | 6.1 | 1,310 | |
| Parquet, sorted | 12.5 | 6.7 | 1,510 | |
| own, sorted, without the order inside a batch | 10.3 | 5.5 | 490 | |
| **own, sorted, with that order** | **10.6** | **4.5** | about 470 | one file of 1.6 million records; the time is rough, from a busy machine |

Of the 10.6 bytes, the path takes 3.8, the record's place in the log 2.3, the latency 2.0, the size 1.9, and domain and status 0.3 each. These generated times rise evenly and cost nothing.
Times that scatter over half a second add a good byte. The real records were replayed with new times.

**Why keep the order.** A record's place in its batch is the last tie-breaker of a list of log lines. Without it, one final list could differ from the next time that it is asked for. Keeping it costs
little, since it replaces the batch's number and lets the times be stored in their own order.

**Why the log is not told.** The plan was an entry that says that two nodes have the new file, before any deletes the old. But a sorted file that keeps each batch's head can be checked against the
unchanged index, and is then as good a copy as the plain one. So each node swaps its own file by a rename, and there is no new state, no new checkpoint format and no step between two others.
What three equal copies no longer guard against is a fault in the sorter, so it decodes its output and compares it with its input. That is an eighth of its time.

**Why a file ends with its epoch.** A backup that is copied while the node runs can have an old checkpoint and newer files. A plain file is simply written on from where the checkpoint ends. A sorted one cannot be, and the
site may then go on with other batches. Histories part only where an epoch begins, so now no file is ever continued in two ways. The rule travels as a flag in the epoch's entry: a node that gets an old release's
entries after the upgrade must cut them as its peers did.

**Why the slice is the first key.** Hubs' queries are totalled slice by slice. A quiet site's file covers 120 slices, and would be decoded for each.

## What it costs

Sorting is about 470 ns a record at one follower. It gives back part: the roll-up's scan takes 110 ns over sorted records, against 230 over plain ones (both rough). So **a site that is older than ten minutes pays about 350 ns
a record more than a benchmark's first minutes show,** for half the disk. To count it in a short run, put `-Dskycube.log.sortDelayMillis=0` in `SKYCUBE_JAVA_OPTS`.

A quarter of the time goes to one dictionary for the whole file, and a fifth to fetching the texts in their new order. Both wait for memory. Fetching ahead took it from 600 to 470 ns.

## Looking back

Four one-time queries through a hub, over 20 million records of one site, beside DuckDB over Parquet on the same four cores of a busy machine. Each time is the best of three, in seconds, from one run.

| query | Skycube | DuckDB |
| --- | ---: | ---: |
| 5xx by domain | 0.43 | 0.15 |
| top paths | 1.90 | 1.33 |
| one customer | 0.41 | 0.29 |
| p99 of videos | 1.25 | 0.50 |

The aim was twice DuckDB's time and 0.25 s. The percentile meets it with nothing to spare, and missed it in two runs before the last change below. Little of these times is scanning: a query over
100,000 records takes 0.33 s, and a percentile 0.75, in the hub's pauses and polls.

## What went wrong

- Scans alone did not bring the percentile near DuckDB. Over 100,000 records it still took 0.85 s, because a hub left 250 ms between two evaluations of a window, and an exact percentile needs three rounds of splits.
  Replies to splits are now evaluated at once.
- The first test on real nodes waited in vain: its paths were random letters, which sorting does not shrink, so the file rightly stayed plain.

## Not done

- A query uses only the leader's cores, four at most.
- A search for log lines restores whole batches before it filters them, and skips no block.
- A file with a batch too large for a twelfth of the heap is tried again after each restart.

## The details in release 0.4

**Records at rest.** Ten minutes after a record file has ended, it is replaced by a sorted one of about half the size. A site that saves
under 500 kB a second does that at once. Exports still give the records in their original order.

Records are sorted by slice and then by the first dimensions. So a question is quickest if it has `=` or `IN` on the
schema's first text dimension.
