# A flood on thin links made top lists wide (partly mended)

Area: floods and overload.

**How it showed.** In `FloodedLinksTest`: a top 100 by bytes, every site flooded with names of 400 random bytes on a tenth of its link, and a hub killed.
We had blamed the restart. A trace of the frames and orders showed links that were full before it, of things that the answer did not need.

**Causes, and fixes.**
- While the caps are high, thousands of groups are candidates. Each evaluation asked for the next few hundred, far down the ranking, and those names and
  their replies kept the lower caps from crossing. `Focus` now asks only for the leaders until the candidates are few.
- Caps were kept within the gap from the 100th row to the 200th. Among a flood's requests that is so small that half of the flood crossed.
  It is now the gap to the 400th. At a skew of 1 or more, half of the 100th row was the limit before, and still is.
- A watched name was priced by its length in every refresh, although it crosses once. So the top rows' own totals waited for later frames.

We varied the times of the flood and of the kill, and the names' length, with a stand-in for the codec that gave nearly the same bytes. Of 16 runs, 8 had a wide answer. Seven of those:

| | runs with a wide answer | kB from one site, in the run of the test |
| --- | ---: | ---: |
| before | 7 | |
| the 400th row | 4 | |
| and names priced once | 3 | 4,600 |
| and only leaders asked for | 1 | 3,400 |
| the same, but the 200th row | 1 | 5,700 |

The 800th row was no better. Nor was it of use to keep a pressed view from refreshing twice in quick succession.

**Left.** If a hub is lost about 10 s into the flood, the sites need 3 to 4 s to turn to the other, and a round of replies no longer fits into the 15 s.
Nor did we see a way to shorten [the long hold](long-hold.md): in these traces the replies that it waits for were really on their way.

**Cost.** A top 100 may name 432 candidates at once, where it named 232. Bytes on calm links were not measured again.

**Tests.** `FloodedLinksTest.aTopListOverAFloodOnThinLinksStaysNarrowThroughAHubsRestart`, the newest two of `ThresholdsTest`, and
`WithholdingTest.aLongNameIsDearOnlyUntilItHasCrossed`. `FloodedLinksTest.aTopListStaysNarrowWhenAHubIsLostSoonAfterAFloodHasBegun` is expected to fail.
