# A damaged page of the spill could be read before it was checked

Area: floods and overload.

**Found** when [the spill got checksums](../0.3.0/damaged-spill-changes-final.md#what-remains). A page was checked at its first use in each second, so one that was written out, damaged and read back within that second gave a wrong total.

**Fix.** A wrong read does no harm until something leaves the process. So each access sets a bit for its page, after it has read. `SpillChecks.beforeOutput` checks the pages whose bits are set, and the node exits with 70 at damage.
It is called before a turn's messages, a streamed HTTP reply, rows at the PostgreSQL port, a page to an Alertmanager, a pane, a cursor's file and a write to a hub's store.

A page can change only by coming back from the disk. So a check holds until the process next reads from a disk, which Linux counts in `/proc/self/io` and as major faults. Without such reads an output checks nothing.

| option | verdict |
| --- | --- |
| Check at every read | Built and undone before: answers were 62 s stale in a flood |
| Lock each used page into memory | It holds by construction, but needs a privilege, and the very memory that is short |
| Our own page cache | Complete, but every read would take a lock |
| Go by major faults alone | A page that is read ahead causes none |
| Check only before output, and not at first use | Simpler, but a way out that somebody forgets would then pass on old damage too |
| Check at first use and before output (chosen) | See the cost |

A write changes its page's checksum by a difference, so overwriting a damaged word does not hide the damage. A dropped slab stays mapped until its pages are checked, for a round at most.
A check that meets a write of another thread is now repeated, since that thread no longer checks the page before it writes.

**Cost.** One run of the referee's `flat-flood` on four cores of a busy machine passed, with answers at most 13.4 s stale. The flooded leader had 2 GB of spill, and read nothing from its disk.
So a measuring build pretended, in every other 7 s, that it always had. The hubs did not spill, so their cost is not measured.

| at that leader, over about 95 s each | checks | time in them | the longest |
| --- | ---: | ---: | ---: |
| no disk reads | 166 | 0.19 s | 38 ms |
| a disk read before every output | 146 | 8.9 s | 435 ms |

The table leaves out checks at first use. In a loop over 64 MB, three runs each in turn, a read took 4.3 to 5.3 ns before and 4.7 to 6.0 ns after. A random update took 93 to 107 ns before and 95 to 112 ns after.

**What remains.** Damage that heals between two reads of the disk is not seen.

**Tests.** `SpilledBytesTest` and `DamagedSpillOutputTest`.
