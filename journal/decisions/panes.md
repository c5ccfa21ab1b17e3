# Panes: what a sealed slice leaves on disk

Area: a site's cube.

A window is loaded when a query is new, a leader is new, or a link returns, and then thousands are at once. An exact
percentile also asks two or three times, for each window, what is inside a bucket. Figures are from single runs on a
shared machine, with the options in [aggregation.md](aggregation.md), which also says what *paths* is.

## Keep exact values, or scan the records again

`bin/skycube views split --queries 3`, one round on one minute of 12 million latencies:

| | CPU |
| --- | ---: |
| from panes | 2.5 ms |
| from the records | 1,480 ms |

At three rounds a minute, scanning would cost one view more than twice what the whole cube costs with three queries. So
panes keep, for each group and bucket, the distinct values in order with their counts. That grows with the values'
variety, not their number: all three headline views take 1.0 byte per record, and 0.3 at 1,000,000 records/s.

## The file

One file holds all views for one slice, since a file per view would be 80 a second under 400 queries. A directory at its
end has a checksum for each view's totals and another for its values, so a read checks only what it uses. The bytes are
in `PaneFormat` and `Chunk`.

- **Files never change.** A view that comes later goes into a second file for the same span. Rewriting would have let a
  reader hold one file's directory and another's bytes.
- **A view is any number of chunks.** Each cut, and each time memory runs short, ends a chunk, and nothing merges them
  at the seal. That bounds memory in a flood with no code of its own. The price is that a leader that cuts every second
  writes 2.8 bytes per record in place of 1.0.
- **No fsync, and no fear of an old disk.** A sealed span's totals follow from the committed log alone, so an intact
  pane is right whenever it was written. The one way to be intact and wrong is to come from another log, so a pane names
  its seal's position. That catches most such cases, not all. `BadDiskTest` flips each bit of a pane and cuts it at each length.

Compression, by changing the constants in `Chunk`, with `views follower --queries 400` and paths:

| | CPU-seconds per million records | bytes per record |
| --- | ---: | ---: |
| none | 0.83 | 27.1 |
| zstd level -1 | 0.92 | 14.0 |
| zstd level 1 | 0.93 | 10.6 |

We expected the fast level to win, and it saved nothing. Level 1 stays: two hours of slices take 15 GB instead of 39.

## Rolling up only what has long windows

At first every view was rolled up to minutes and hours. The profile showed that as a quarter of the CPU once paths were
in the mix, on all three nodes, all the time, for the sake of an outage. With paths:

| | all rolled up | only windows over 5 minutes |
| --- | ---: | ---: |
| CPU-seconds per million records (`follower`) | 1.23 | 0.93 |
| panes after 30 minutes (`outage --minutes 30`) | 6.1 GB | 3.6 GB |
| then, 365 open windows | 4.0 s | 3.9 s |
| then, 11,137 sealed windows with their splits | 24 s | 38 s |

38 s is well inside the 3 minutes that we aim at, so short windows load from slices. Without paths, and with all rolled
up, the same backlog took 1.4 s. The live heap stayed between 40 and 135 MB throughout. Slices are kept for two hours;
after a longer outage the older ones are computed again from the records, once for all views.
