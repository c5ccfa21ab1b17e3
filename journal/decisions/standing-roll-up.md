# The standing roll-up costs more than the queries do

Area: a site's cube.

Records are kept for a day, and questions about the past are promised minutes for 7 days and hours for 400. So one view,
by domain, section and status, with the count and each measure's sum, least and greatest, outlives them. Any view that
needs no other column and no percentile is derived from it, by feeding its cells to the aggregator as if they were records.

The design had it kept live, in 5 s slices, like any view. We built it from the records a minute at a time instead, which
codes each group once a minute and makes a restart or a damaged file the same case as being late. Even so it is dear.
`bin/skycube views follower rollup --queries 3`, one run each on a shared machine, in CPU-seconds per million records at
one node:

| | |
| --- | ---: |
| three queries | 0.15 |
| three queries and the roll-up | 0.45 |

It has a group for nearly every record of a batch, seven totals in each, and a table far larger than the cache. That is
0.9 for a site, a quarter of its whole budget, and decoding the records again comes on top. It adds 0.9 bytes of pane per record.

## Why a minute waits 12 hours

Until records expire they can answer everything, so nothing needs the roll-up before then. A minute is rolled up when
half its records' retention has passed, and the log expires nothing that the leader has not rolled up. A new or
recovering site does not pay for it.

**This moves the work and saves none.** A site that has run for 12 hours pays the 0.9 for ever, and no benchmark shorter
than that sees it. Add it to any figure for a whole site. The benchmarks of this
journal turn it off through `CubeSettings`.

## What it cannot do

- Each node makes its own, and nothing copies it. A node on a new disk answers 410 for what expired before it came,
  while the other two still answer. Its files are synced, since they cannot be made again.
- Once records are gone, an empty minute and a lost one look alike. So empty minutes get a pane too, and a missing
  one is 410, never zero. At first that also made a two-minute-old site refuse a question about the last two days. Now one
  empty pane stands for all the time before the first record, written only by a node that saw the log before any expired.
- Which levels it keeps is a rule of thumb: the first text dimension as it is, later ones at their first coarser level.
  A schema with several wide dimensions will make it nearly as large as the records.

`RetentionTest` lives through eight days on the log's clock, and finds the number of files and the memory after day
eight equal to those after day four.
