# Bounds and sure rows through outer SQL

Area: SQL.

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

## Further columns, and a LIMIT

[The table of rules](../runs/pages-of-each-rule.md) showed that a ratio and a top list were still silent in a flood once `count(DISTINCT path)` stood beside them. Their only part was by domain and path,
so any withheld record might belong to any domain. Totals that decide HAVING or a LIMIT now get a part by the query's own groups, which takes those clauses. That costs one more view, which prunes.

Where the hub applies a LIMIT by a count or a sum, `LimitTestWriter` bounds a row's rank: each group that is far behind needs many of the withheld records to pass it.
In any other order a row is sure only if the part has no more groups than the LIMIT.

## What remains

A row stays `_maybe` under any other LIMIT that the hub applies, and under DISTINCT or a test of a rank. To settle it, the hub must count the groups that may come before it,
and it knows nothing of the unlisted ones. For that reason a mean over a subquery's rows has bounds only while none is unlisted.

## Cost

Preparing a query with outer SQL takes a few more calls to DuckDB, and its stored form is larger, by 32,768 characters at most.
The stored form gains members that release 0.2 ignores, and its SQL runs there too, with fewer bounds.
A query keeps the form that it was added with, so older queries must be added again.

**Tests.** `SureRowsTest`, and `OuterSqlUnderFaultsTest`, which runs such queries amid the simulator's faults and operators.

## The details in release 0.4

**Which bounds pass through outer SQL.** The outer SQL keeps the bounds of a value that a part computes. Where the hub merges groups, a count, sum or **distinct count** lies between what has been sent, and that plus all that the sites withhold.
Nobody knows whose those records are, so each group gets them all, and small groups have wide bounds. Sites send frequent values first, so in a flood of new ones the lower bound is far too low. These bounds are carried through `+ - * /`, `round`, `abs`, `sqrt`, logarithms, casts, CASE, `coalesce`, `greatest` and `least`, and up through subqueries, joins, `LATERAL (VALUES …)`, UNION and DISTINCT. Where an outer join has no match yet, a count is at least 0.
A count, sum or maximum over a subquery's rows has a lower bound. A mean has both, once it is sure which rows there are. While one part is later than another, only its lower bounds remain. Any other value has `[null, null]` until the parts are exact.

A row is `_maybe` unless those bounds settle every HAVING, WHERE and join above it. Other columns do not matter. `IN`, `EXISTS`, SEMI JOIN and INTERSECT are settled by a match that is sure. A row stays `_maybe` under a correlated subquery of the records, DISTINCT ON, PIVOT and `unnest`, and if it is there only for want of a match. Under a LIMIT that the hub applies to an aggregation, or a test of its rank, it can be sure if the order is by a count or a sum, greatest first. While no site withholds a whole group, any order with bounds will do for a LIMIT.
Only a query without outer SQL has `rollups`.

A sum has no upper bound while one site withholds 2^63 or more of a single group. Sites send such groups first.
