# One flipped bit in the spill changed a final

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

Only the last was built. Readers run beside the one writer, so each page also has a counter of writes, and a difference counts only if that stood still.

**Cost.** 20 bytes of heap for each page. Adding 4 million rows with 2.5 million keys to a spilled table took 557 to 770 ns a row before, and 724 to 996 ns after, with rounds of 1 s:
nine passes each, in turn, on a busy machine. Tables on the heap are not affected.

**Tests.** `SpilledBytesTest`. On real processes the hub now exits with 70, and has the true final after its restart.

## What remains

A page that is used, evicted, damaged and read back within one round is noticed only at its use in a later round, if there is one. A process is not told when the kernel reads a page back.
