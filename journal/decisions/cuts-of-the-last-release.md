# Queries that release 0.2 has cut

Area: SQL.

**The problem.** A standing query is stored with its cut, so no fix to the cutter reached the queries that exist at an upgrade. `SELECT bytes.sum()` went on counting records, exact and final.

| option | verdict |
| --- | --- |
| Cut each one again, and use that | The two hubs would make different finals while they run different releases. After the upgrade, finals would change, or be lost if the parts differ and the records have expired |
| Switch to the new cut from a window that the hubs agree on | The catalog has no entry with two cuts, and the wrong finals would still be served |
| Refuse every query that is cut otherwise now | Most changes to the cutter only add bounds or parts, so sound queries would stop |
| **Refuse a query that has a form which was misread, and is cut otherwise now** | Chosen. Release 0.2 no longer changes, so its faults can be listed |

`FormsMisreadByRelease02` has the list. It comes from running release 0.2's cutter against DuckDB on 290 written and 668 random statements. Its first draft also had every ROLLUP beside `grouping()`, which that release read rightly. An independent test of a real upgrade then found 5 of 32 sound queries refused, for forms that were too wide and for the new spelling of a comma join.
Such a query is `suspended`, and its answers are 422 with the advice to add it again. Its definition and totals stay until then.

Whether a rule is an upper limit is decided afresh for every rule, since no answer depends on that. Its labels stay, since new ones would page again for each alert that fires.

**Cost.** A hub parses each such query once after it starts, and cuts the rules and the suspects again. A sound query with such a form can be refused, and a refused rule pages for nothing.
A fault of release 0.2 that nobody has found is not on the list.

**Test.** `OldCutCheckTest`.
