# A paused hub took its outer SQL for too costly

Area: SQL.

**Found** by reading the code, in an independent test of the hubs. It was not shown on real processes.

**Cause.** `DuckDbSession` measured a session by the clock. A hub that was paused for over 10 s during a run killed the child when it woke, and suspended the query for a minute.

**Fix.** `RunningTime` adds up the gaps between the watch's looks, and counts none as more than a second. On a starved machine a slow query may so run somewhat longer.

**Test.** `RunningTimeTest`.
