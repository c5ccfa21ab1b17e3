# Bounds and sure rows through outer SQL

## The bugs

Independent tests of alerts and of SQL under faults found three with one cause.

| how it showed | why |
| --- | --- |
| `HAVING count(DISTINCT path) > 5000` did not page in a flood, with bounds of 23,804 to 165,000 | a HAVING at the hub made every row `_maybe` |
| A rule on a percentile paged only once its window was final, if it had a lookup or an `arg_max` | the same, and any column without bounds made its row `_maybe` too |
| An exact count of 5,000 became `[null, null]` under UNION ALL, or under a WHERE around a top list | only a query that was one aggregation had bounds |

## The fix

Every aggregation over the records can now give three more columns for each value (low, high, surely not null), and one that says whether the row is sure.
`BoundsSqlWriter` tests conditions at those ends. `BoundedQueryWriter` carries the columns up through the queries around it.
A percentile's bounds come from further columns of its part's table. They are loaded only if the SQL reads them, and only if that part is not behind another.

## Options

- **Run the outer SQL twice, on all the low ends and on all the high ends.** That is wrong for a ratio, whose least value takes one end of each.
- **Evaluate intervals in Java.** That needs a second evaluator for DuckDB's joins, casts and functions of keys.
- **Keep showing the last exact value.** That does nothing for a rule, and is lost at a restart.

"Surely not null" is needed because a bound says only that the truth is null or within it, and a null passes no HAVING.
The first draft built a part's table before the test for sure rows had asked for its columns. DuckDB refused that SQL, and the query silently had no bounds.
So the tests demand sure rows, and not only true ones.

## What remains

A row stays `_maybe` under a LIMIT that the hub applies, as with `ORDER BY count(DISTINCT path) DESC LIMIT 10`, and under DISTINCT or a test of a rank.
To settle it, the hub must count the groups that may come before it. The bounded SQL has already dropped those that fail HAVING by their estimates, and knows nothing of the unlisted ones.

## Cost

Preparing a query with outer SQL takes a few more calls to DuckDB, and its stored form is larger, by 32,768 characters at most.
The stored form gains members that release 0.2 ignores, and its SQL runs there too, with fewer bounds.
A query keeps the form that it was added with, so older queries must be added again.

**Tests.** `SureRowsTest`, and `OuterSqlUnderFaultsTest`, which runs such queries amid the simulator's faults and operators.
