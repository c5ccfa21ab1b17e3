# A crash in one turn could make a hub forget that it may lack finals

Area: the hub.

**How it showed.** By reading, in the independent check of [the fix for removals](absent-hub-removes-other.md). No run showed it: a cut that ends while the hub is starting
is still on its disk, and is noted again at the next start.

**Cause.** When a long cut ended, the hub erased it from its disk, and kept only a flag in memory until the next turn. After a crash just then, the other hub could be removed without `--lost`.

**Fix.** The flag is stored before the cut is erased, and erased after `FinalsRecovery` has stored its own note.

**Cost.** Two small writes for each long absence.

**Tests.** `MissedReportsTest`. `AbsentHubTest.aCutThatEndsBetweenTwoStartsLeavesWestSayingThatItMayLackFinals` passed before too.
