# A flood alone made small queries stale

Area: floods and overload.

**How it showed.** The referee's `flat-flood`: one site at 140,000 records a second over 220,000 evenly used domains, with a heap of 1 GB and four threshold rules. Answers were 29 s stale on idle cores, and 13 s with 4 GB.

**Cause.** A profile had two thirds of the cube's time in loads of windows, which a steady site never makes. Prints showed why. The totals between two cuts came to 93 to 118 MB, and may take 128 MB.
One late cut passed that, so `TotalsSinceCut` dropped the increments of every view. All views then loaded their open windows again, and reported nothing meanwhile. Those loads made the next cut late too.

| option | verdict |
| --- | --- |
| A larger share of the heap | It only moves the edge |
| Spill up to four times the share, and then drop all | Tried on four crowded cores. An uplink that is short of CPU fell further behind with each round, until one refresh took 16 s |
| **Spill up to twice the share, and then drop the largest view's alone** | Chosen. A late cut costs nothing, and a view that cannot keep up takes no other along |

**Tests.** `MemoryTest.incrementsBeyondTheirShareOfTheHeapStillReachTheNextCut` and `aSmallViewKeepsItsIncrementsWhenALargeOneLosesThem`.

## That was not enough

Three runs of each version in turn, each with a new seed, on ten cores of its own. Another site wrote 10 GB to the same disk meanwhile.

| | ace37b75 | 9b58b6e7 |
| --- | --- | --- |
| the stalest answer, in seconds | 13.5; 25.1; 29.3 | 11.4; 17.6 |
| the site's CPU seconds for a million records | 15.6; 16.5; 17.2 | 14.9; 16.6 |

So the 15 s were still missed now and then (seed 2068262452), at the end of the first window that is flooded throughout.
The third run of 9b58b6e7 (seed 1495182655) never began: a minute after its queries were added, [one hub did not yet answer for the first](first-queries-hang-hub.md).
The second cause was that [merging had no limit on its time](merging-holds-up-reports.md).
