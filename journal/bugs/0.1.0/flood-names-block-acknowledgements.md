# A low threshold's orders kept a flooded site from hearing its hub

Area: floods and overload.

**How it showed.** Queries with a low HAVING, a flood of long names, links at a tenth, and one hub killed. Answers at the other
hub were over 15 s stale, in the simulator too, where no CPU is short. The independent check of the hubs found it.

**Cause.** Under a low threshold every name of a flood may qualify, so the hub told each site to watch up to 4,000 of them for
each query. That was over a megabyte, on a link of 250 kB/s. Acknowledgements waited 6 s behind it. The site took its link for
17 kB/s, sent nothing meanwhile, and began a new chain. The lost hub only added its own 4 s.

**Fix.** A query without LIMIT has no group of a single record watched, just as a listing has none. Under such a threshold the
sites send all that they can anyway, the largest groups first.

**Cost.** While a window is open, a group of one record that may meet HAVING stays `_maybe` for longer. Not measured.

**Tests.** `ThresholdsTest.aLowThresholdHasNoneOfAFloodsSingleRecordsWatched`, and
`FloodedLinksTest.thresholdsOverAFloodOnThinLinksStayFreshThroughTheLossOfAHub`. It is too slow for
every build, and [runs on request](../../../CONTRIBUTING.md). The build runs the same with a flood of 15 s, which fails at the same batch without the fix.

**Not built.** A budget for orders, like that for frames. A top list of thousands of long names can still fill a thin link's way back.
