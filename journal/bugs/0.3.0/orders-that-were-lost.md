# Orders of joins, rows and texts that were lost

Area: clients and tests.

**Found by** comparing statements with DuckDB over the records. Each gave an exact answer with wrong rows.

| how it showed | cause | fix |
| --- | --- | --- |
| `a CROSS JOIN b RIGHT JOIN c`, and a join in brackets | DuckDB prints a cross join as a comma, and no brackets around an inner join | it is printed as `JOIN … ON true`, and inner joins are printed by themselves |
| `row_number() OVER ()`, a scalar subquery, UNION ALL or DISTINCT ON over a sorted subquery | the subquery was merged away, or `TieBreaker` sorted its rows again | both keep an order wherever DuckDB does |
| `DISTINCT ON (one)` over a subquery's `1 AS one` kept every row | the constant was spelled out, and taken for a column's place | it is cast |
| `ORDER BY path COLLATE NOCASE` in a listing | sites sort by bytes | the collation becomes its function, or is refused |
| A collation in one branch of a CASE, or under a percentile | the branches were split, and a sort by weights heeded what DuckDB ignores | neither rewrite applies |

**Cost.** A listing by a language's collation is refused.

**Tests.** `queries.sql`, `AgainstDuckDbTest.theOrderOfASubqueryHoldsInTheQueryAroundIt` and `theOrderOfASubqueryHoldsInAUnionAllAndUnderDistinctOn`.
