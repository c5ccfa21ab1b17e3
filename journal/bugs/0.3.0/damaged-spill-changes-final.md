# One flipped bit in the spill changed a final

Area: clients and tests.

**Found** by an independent test of storage, on real processes.

**How it showed.** A hub's table had spilled, the kernel had written its pages out, and one bit of them flipped on the disk. That hub's final had a wrong key, and nothing was logged.

**Cause.** Every stored file has checksums, but the spill is mapped memory and had none. Sites spill in the same way.

**Fix.** Each page of 4 kB has a checksum on the heap. It is a sum over the page's words, so a write updates it without reading the page. A page is checked at its first use in each round.
A round lasts 1 s, or 5 s for each GB of spill. At damage the node exits with 70, and the spill goes with it.

| option | verdict |
| --- | --- |
| Check the whole table before a final | A table that grows, or is merged into another, has passed the damage on by then. Open answers and frames would go unchecked |
| Check the page at every access | About 600 ns for each word that is read |
| Read and write pages ourselves, through a cache | It would be complete. But tables are read by several threads without locks, and the cache would need the memory that is short |
| Check once in a round (chosen) | See below |

Readers run beside the one writer, so each page also has a counter of writes, and a difference counts only if that stood still.

**Cost.** 20 bytes of heap for each page. Adding 4 million rows with 2.5 million keys to a spilled table took 557 to 770 ns a row before, and 724 to 996 ns after, with rounds of 1 s:
nine passes each, in turn, on a busy machine. Tables on the heap are not affected.

This fix at first overlooked `SpilledChunks`, in which a site keeps the slices of a held seal. Those are now checked at every read.

**Tests.** `SpilledBytesTest` and `SpilledChunksTest`. On real processes the hub now exits with 70, and has the true final after its restart.

## What remains

A page that is used, evicted, damaged and read back within one round is noticed only at its use in a later round, if there is one. A process is not told when the kernel reads a page back.

## A check of every read was built, and undone

In caa6c9ac each line of 128 bytes had a checksum of 16 bits, and every read checked its lines. That closed the gap. Lines of 64 bytes were about 15% faster, for twice the heap.
In a loop, adding a key took 1.8 times as long. But a plain flood then broke the time limits. These are runs of the independent referee's `flat-flood`, one each, under a profiler:

| | once a round | every read | the same, made cheaper |
| --- | ---: | ---: | ---: |
| the check's share of the uplink's profile | not told apart from page faults | 83% | 69% |
| stalest answer, s | 13.5 | 61.8 | 29.7 |
| finals lacking at the two hubs, a minute after the traffic | none | 31 | 4 |

Under the nodes' limit on inlining, the check sometimes lay so deep that its own reads were not inlined: about 100 ns a word. Compiled by itself it took 13 to 19 ns, against 7 with a check once a round.
A `LongBuffer` took 30 ns, a copy to the heap 42, and `Unsafe` 10 to 14. The last column has that flag, and no check on reads that only fetch ahead.
It also left large increments unmerged at the cut, and shared its ten cores with a small second cluster, so it is no clean comparison. A third of the cores were idle.

The gap needs a disk that damages a page within a second or so, on a machine that is very short of memory. The lateness needed only a flood. So the gap is a known issue again.
**Still to try:** read a table through a cursor that checks each line once, since most of these reads are in order.
