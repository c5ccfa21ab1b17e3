# Searches of stored records

Area: SQL.

## The problem

A search for log lines used one thread, put every sorted file back into the order of the log, and skipped nothing. A site scanned once for each round of a percentile,
refused any grouping beyond two million groups, and left its followers idle.

## What was built

**Lines.** All threads fill one list. Once it is full, its last line becomes a filter on the leading column, which runs before the query's own, narrows the span, and
goes to the followers. A sorted block gives its times, positions and places only for the records that are left. Those are the log's own, so ties go alike in sorted and
plain files. A block is skipped if its dictionary lacks some bytes that a LIKE or a short IN needs.

**Percentiles.** A question at a site keeps its scan's exact values, on the heap and then in the spill. Without room it scans again. Through a hub the panes already did that.

**Large groupings.** Beyond their memory, chunks are split by a hash of the keys into 128 partitions, which spill. Each is merged alone, and the plan keeps the groups that may be in the answer.
Letting one table spill as mapped slabs was rejected without a trial: its merge has one thread, and the plan's arrays for all groups lie on the heap.

**Followers.** The unit is a span of time and not a file, so it means the same at every node. The asker never waits: a thread without work takes a stripe back,
and the cancellation of the reply decides who has it. So there is no timeout to tune. A follower answers only if it has the stripe's seal at the asker's position.
Views with expressions or formulas stay with the asker, and so do stripes whose reply would have over 8 MB.

A hub's question still leaves panes, since a dashboard's next refresh reads them. Followers compute some of those.

**Priority.** A question scans on threads with a niceness of 10. A hub's totals do not, since they hold the locks of slices, nor do expressions, whose processes would inherit it.

## Figures

`skycube searches --minutes 3`: 36 million sorted records under 400 queries. Three nodes, two hubs and DuckDB shared three cores of a machine that was fully busy. The records were saved by 0.3.0, and the fleet
never confirmed format 10, so no follower scanned. Each is from one run of the command, in seconds, and every answer equalled DuckDB's. A site's figure is the median of the runs after its first, and a hub was asked once.

| | 0.3.0, site; hub | now, site; hub | DuckDB |
| --- | ---: | ---: | ---: |
| a domain's 5xx lines | 9.9; 11.0 | 0.47; 1.5 | 0.06 |
| lines by LIKE | 15.4; 16.0 | 0.41; 0.78 | 0.97 |
| the slowest 100 | 16.3; 16.0 | 0.54; 0.92 | 0.71 |
| p99 by status | 4.4; 4.9 | 1.2; 2.3 | 1.7 |
| a domain's paths | 0.08; 0.34 | 0.09; 0.46 | 0.03 |
| a parent domain's paths | | 0.32; 0.70 | 0.04 |
| the slowest 100 of 5 s | | 0.09; 0.37 | 0.33 |
| p99 by status of 5 s | | 0.02; 0.76 | 0.21 |

The first search met three cold JVMs, and took 1.1 to 1.8 s. In one warm process a domain's 5xx lines take 0.10 s. So 0.1 s for 120 million is not shown.
Under 0.3.0, the 400 queries did not slow a domain's paths through the hub, so this run does not show what "a question computes only its own panes" gains.

Before the last two changes below: 5xx by domain 0.15 against DuckDB's 0.27; the newest 100 lines 0.09 against 0.61; 1,000 lines that tie in their status 0.76 against 0.07;
404s by path 1.0 against 0.73; two domains' largest style sheets 0.33 against 0.07. DuckDB was not asked to order ties.

| change alone | before | after |
| --- | ---: | ---: |
| sorted blocks, threads and the last line's filter: the slowest 100 | 16.3 s | 0.63 s |
| keeping the values: p99 by status | 4.4 s | 1.1 s |
| screening dictionaries: lines by LIKE, CPU in one process | 2.4 s | 0.85 s |
| times by index: a domain's 5xx lines, CPU in one process (the second was warmer) | 0.55 s | 0.24 s |
| spilling: top paths of all domains, in one process | refused | 14 s |
| spilling: a median for each of 50,000 domains, in one process | refused | 25 s |

On the cluster, top paths of all domains took 21 s at the site, cold, and 41 s through a hub, against DuckDB's 2.9 s.

With one core for each node, lines by LIKE took 0.97 s on format 9, and 0.56 s after `confirm-release` let the followers scan. That is the only timing of followers, and the peak below had none.

At 200,000 records a second on the same three cores, with searches at all three nodes without a pause (`--peak 20`, the second of two phases):

| | receipts p50, p99 | stalest answer |
| --- | ---: | ---: |
| no searches | 74, 271 ms | 5.5 s |
| searches at the usual priority | 337, 1,394 ms | 10.6 s |
| at the low priority | 147, 871 ms | 7.9 s |

In the first phases, with cold JVMs, p99 was 6,583 and 1,330 ms. So searches still delay both where no core is spare. Collections and compilation keep the usual priority, and are the likely cause.

## What is left

- A block has one checksum, so a search reads all its columns, and it has no least or greatest measure. A parent domain reads every block.
- A third of a spilled grouping's CPU goes to zstd, since a chunk is packed, unpacked and packed again in pieces.
- Searching a whole dictionary at once in plain batches too was built and removed: it was on the standing queries' path, and no search here needed it.

## The details in release 0.4

**A question's threads and memory.** A question through a hub computes only its own totals. Questions at the site take turns on one thread, so they cannot hold up standing queries. A node takes four from clients at a time.
Followers scan part of a question's sealed records, wherever it was asked. A follower that is down, slow or behind is not waited for.

The groups of a question at the site may take a sixteenth of the heap. Beyond that they spill to the disk if the question has a LIMIT or a HAVING, and the limit
then holds only for the groups that it keeps. It is 422 if those do not fit, or if it would take over a third of the disk that is free beside the log's reserve.
