# More rules that paged late

Area: clients and tests.

**Found by** independent tests of alerts and of SQL.

| how it showed | cause | fix |
| --- | --- | --- |
| A rule on `atan(count(*))`, on `count(*) / sum(n)` over groups, or on a ratio in `LATERAL (VALUES …)` was silent while a site was down | `Growth` knew none of them, and took each for an upper limit | rising functions are listed, a count of groups over records is a ratio, and `LateralTable` traces the columns |
| A count lost its lower bound under an outer join | only inner joins carried bounds | `BoundedFromWriter` knows which tables may yet find a match |
| No row was sure under a test of a rank, or a LIMIT by a ratio | a rank had no bounds | `LimitTestWriter` gives the worst rank, and compares the groups' ends while none is withheld whole |
| No row was sure under DISTINCT, UNION, INTERSECT, `IN`, `EXISTS` or a SEMI JOIN | they had no bounds | more rows never undo these, so what holds of the sure rows holds of the truth. `DistinctRowsWriter` leaves one sure row for each key |
| A UNION of 16 top lists with distinct counts was refused, which release 0.2 answered | parts that only save bytes used up the query's parts | the query is cut again without them |

The first version called a row sure that a lateral `ORDER BY … LIMIT` had picked by estimates. Such a table now has no bounds.
An independent test got a false page from a mean of the groups that `IN` or a SEMI JOIN had picked by estimates. That mean now has none either.

**Cost.** A longer stored form for these queries.

**Tests.** `RuleTraitsTest`, `SureRowsTest` and `PartLayoutTest.readsTakeNoPartsToSaveBytesIfLaterReadsNeedThem`.

## What remains

A row under `lag`, DISTINCT ON or a LIMIT above a join depends on rows that are not listed, and nothing bounds those above the first aggregation.
Correlated subqueries, PIVOT and `unnest` could have bounds, but each needs a writer of its own. To page on estimates would send false pages.
