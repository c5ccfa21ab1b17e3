# Power cuts that lose unsynced writes

Area: tests and the lab.

Every earlier fault test killed processes, and a kill keeps the page cache. So nothing had tried what a receipt rests on.

## The tool

`skycube power-cuts` preloads a library that copies a file or a folder's listing aside whenever a node syncs it. At a cut, all else is dropped, torn or kept by sectors, and the node loses its hints in shared memory.

| option | verdict |
| --- | --- |
| A FUSE file system, or a block device that logs writes | Needs privileges that a test machine may lack |
| Intercept every write | Must know each way to write, such as mappings and `sendfile` |
| Intercept only `fsync` and `fdatasync` (chosen) | Whatever it misses counts as lost, so it errs towards alarms. It never shows a state between the last sync and the cut, other than by tearing |

After a power cut a site waits for all three nodes, which would hide a receipt that rested on one disk. So a third of the site's outages also empty a disk.

## The runs

Each had one site, two hubs and two minutes of retention, on four cores that also ran builds and tests. A cut hit one node, its whole group, or all five.

| run | records a second | kills | cuts | cuts with a lost disk | outcome |
| --- | ---: | ---: | ---: | ---: | --- |
| site, seed 1, 10 minutes | 2,000 | 11 | 13 | 4 | 18,278 receipts and 6,801 answers, no violation |
| site, seed 7, 11 minutes | 2,000 | 6 | 6 | 7 | 18,664 receipts and 4,462 answers, no violation |
| site, the log's syncs ignored | 400 | 0 | 9 | 3 | caught: 863 batches with receipts were gone |
| hubs, seed 2, 8 minutes | 4,000 | 3 | 15 | 0 | **failed:** [a store was set aside](../bugs/0.4.0/torn-manifest-costs-store.md), and finals were late. No answer regressed, and the run ended before their rows were judged |
| hubs, seed 2, 5 minutes, with that fix | 4,000 | 2 | 13 | 0 | 18,658 receipts and 678 answers, no violation |

Site nodes stopped amid syncs of the log, its folder, checkpoints, record files, sorted files and the roll-up. They met torn logs and hundreds of torn panes, and recovered each time. Hubs stopped amid syncs of their log, tables and manifest.

The planted bug showed only three minutes after it first struck. Outages came so fast that little was sealed, and only sealed time was judged. Since the run with seed 1, unsealed receipts are judged too, and half of the outages wait for a seal.

## Not settled

After the failed run's last cut, about 45 windows of a listing with 40,000 long keys each were still not final five minutes later, while newer ones were. The nodes were restarted without load, and all were final within three minutes.
In the next run the backlog took three and a half minutes under load. That is within the promised 20 minutes so far as it was watched, but nobody has found what limits it.

**Not tried:** a full rate of records, several sites, an hour's roll-up file, and a planted bug at a hub.
