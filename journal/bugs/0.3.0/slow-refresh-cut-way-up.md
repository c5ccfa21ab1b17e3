# A slowly refreshed query was late when its site could no longer send

Area: clients and tests.

**Found by** the simulator's seed 7100029.

**How it showed.** A site was named as missing for a second or two, in a query with a `refresh` of over 7 s.

**Cause.** Such a view was reported every 7.5 s. A hub hangs up on a silent sender after another 7.5 s, and only then does the site open a way through a follower.

**Fix.** Such a view is reported every 6 s. `FreshnessBudget` now has that detour, and derives the interval from it.
Hanging up sooner was rejected: a leader whose turns take seconds would lose its links more often.

**Cost.** A quarter more reports for those queries, by arithmetic. The usual `refresh` of 5 s is not affected.

**Test.** `CutWayUpTest`, which cuts the way just before the old moment of the report, and just before the new one.

**Not covered.** A report can still wait 7.5 s while a hub awaits replies to its asks. A cut in the last second of such a wait could be as late. No seed has shown that.
