# A failure in one window made its answer regress, or cost the whole store

Area: floods and overload.

**How it showed.** Another program used up the inodes of a hub's disk, and an open answer fell from 80,000 rows to none.
The check of earlier leads found it, and by reading two more: any bug in applying a frame did the same, and any bug in
replaying a board made *both* hubs set their whole stores aside.

**Cause.** `Ledger` took every exception for a bug, discarded the board, and went on answering from what was left.
`Shelf` took every exception for damage.

**Fix.** A failing disk stops the hub before it has stored those frames. Any other failure, in applying or in replaying,
costs that one board. The hub notes on disk that the board has lost facts, and the sites send the window again. Until it is
final, that window is 503 at that hub. Only the store's own checksums and gaps make a board count as damage.

**Cost.** Such a window has no open answer at that hub. A board's entry in the index has one more byte; old ones are read.

**Tests.** In `WindowFailureTest`: `aTableThatCannotSpillStopsTheHubAndCostsNoTotals`,
`anOpenWindowWhoseTotalsAFailureHasCostDoesNotRegressAlsoAcrossARestart`, and
`aStoredWindowThatCannotBeReplayedIsRefusedUntilItIsFinalAndCostsNothingElse`, which replaces one that demanded the damage.
