# One flipped bit in the spill changed a final

**Found** by an independent test of storage, on real processes.

**How it showed.** A hub's table had spilled, the kernel had written its pages out, and one bit of them flipped on the disk. That hub's final had a wrong key, and nothing was logged.

**Cause.** Every stored file has checksums, but the spill is mapped memory and had none. Sites spill in the same way.

**Fix.** Each line of 128 bytes has a checksum of 16 bits on the heap, and every read is followed by a check of its lines. The checksum is a sum over the line's words, so a write only adds its difference.
One flipped bit is always noticed, and other damage in all but one line of 65,536. At damage the node exits with 70, and the spill goes with it.

| option | verdict |
| --- | --- |
| Check the whole table before a final | A table that grows, or is merged into another, has passed the damage on by then. Open answers and frames would go unchecked |
| Check a page of 4 kB at every access | About 600 ns for each word that is read |
| Read and write pages ourselves, through a cache | Tables are read by several threads without locks, and the cache would need the memory that is short |
| Check a page at its first use in each second | Built first. It missed a page that was used, evicted, damaged and read back within that second |
| Keep the checksums in the spill file | No heap, but a disk that loses a write can lose its checksum's too |
| Lines of 64 bytes | Built. About 15% faster, for twice the heap |
| **Lines of 128 bytes** | Chosen |

Readers run beside the one writer, so a slab also has a counter of writes, and a difference counts only if that stood still.

The first fix also overlooked `SpilledChunks`, in which a site keeps the slices of a held seal. They now go through the same class.

**Cost.** A 64th of the spill in heap, and time for tables that have spilled. These are CPU nanoseconds for a set of 1.3 million keys, over nine passes of each in turn, on a crowded machine:

| | once a second | at every read |
| --- | ---: | ---: |
| add a key | 933 to 1,155 | 1,556 to 2,094 |
| read the keys in order | 72 to 147 | 390 to 677 |
| compare two | 619 to 900 | 1,568 to 2,093 |

The first fix had already cost about 30% for adding. A leader's cube showed no difference: 0.84 to 1.17 CPU-s per million records before and 0.87 to 1.15 after, in three runs of
`skycube views leader --rate 50000 --flood 0.67 --minutes 1 --queries 3` with a listing by path and 1 GB of heap. That run does not load a window. Loads and finals of a flood were not timed.

**Tests.** `SpilledBytesTest` and `SpilledChunksTest`. With the first fix, a real hub exited with 70, and had the true final after its restart.
