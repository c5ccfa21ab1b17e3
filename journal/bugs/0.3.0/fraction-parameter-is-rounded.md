# A fraction in a parameter was rounded

Area: SQL.

**Found** by an independent test of the SQL clients. With node-postgres, `sum(bytes) * $1` with 0.5 gave the whole sum.

**Cause.** The port wrote a parameter without a type in quotes, and DuckDB cast that to the sum's integer type. The same happened in comparisons, `coalesce` and CASE.
`$1::numeric` was rounded to three places, `$1::float` and a `real` had seven digits, and `$1::int` rounded where PostgreSQL refuses.

**Fix.** A cast on a parameter is read as PostgreSQL reads it. Without one, [DuckDB's binder says whether a number is wanted](../../decisions/parameters.md), which also gives the cost.

**Test.** `ParametersTest.aValueWithoutATypeIsNeverRoundedAndKeepsItsCast`.
