# A record that overflowed was silently left out at the PostgreSQL port

Area: SQL.

**Found** by an independent test of four drivers (`small-parameter-overflows-silently`, `numeric-product-overflows-silently`). A bill was 765,000 for 213,265,000.

**Cause.** DuckDB computes on a `smallint` and on narrow decimals in their own width, where PostgreSQL widens them. And an expression that fails on a record was null for it, at the port too.

**Fix.** A `smallint` is computed on as an integer, and a product of sized numerics has 38 digits. Any record that still fails [fails the statement](../../decisions/failing-records-at-the-port.md).

**Cost.** A statement with an expression that can fail asks the sites a second question.

**Tests.** `FailingRecordsTest`, `DialectTest`, `ParametersTest`.
