# A stored query kept the faults of the release that had cut it

Area: SQL.

**Found** by trying two admissions of the journal on real processes (`old-query-keeps-wrong-variance`, `old-query-keeps-misread-field`). After an upgrade from 0.3.0, finals had 175 of 200 rows, and the query was `running`. Pairs and `arg_max` of 0.4.0 would have stayed wrong likewise.

**Cause.** A query keeps its stored cut, and `OldCutCheck` knew only a list of release 0.2's faults.

**Fix.** [Each earlier release's query is cut again](../../decisions/cutting-stored-queries-again.md), and replaced from its next window if the cut differs. If that cannot be, it is suspended with the reason.

**Cost.** One cut for each such query at each start of a hub, and a second definition for those that differ. Windows that began before the replacement keep the old cut, and no final changes.

**Tests.** `OldCutsTest`, `CutQueryCodecTest`.
