# A pair that is tested against a subquery was miscounted

Area: SQL.

**Found** by an independent comparison with DuckDB (`pair-in-subquery-miscounts`). `(domain, latency_us) NOT IN (SELECT …)` counted 1,178 for 1,006, in finals. Against `VALUES` of narrower types the query never answered.

**Cause.** `GroupTable.guarded` put `try` around the row. DuckDB compares column by column only where it sees the bare `row` call, so it compared two structs, in which nulls are equal and nothing is cast.
Beside it, `(a, b) IN (('DE', 7), ('US', NULL))` was a syntax error, since the cutter tried to spell the type of a row.

**Fix.** The members are guarded, and the call stays bare. A list of rows is left to DuckDB. No guard is put within a query's own `try` either, where it hid a failure from that `try`.

**Cost.** None. Stored queries [are cut again](../../decisions/cutting-stored-queries-again.md).

**Test.** `AgainstDuckDbTest`, with the last lines of `queries.sql`.
