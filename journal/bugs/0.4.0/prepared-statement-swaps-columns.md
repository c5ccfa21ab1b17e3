# A prepared `SELECT *` gave values under other columns' names

Area: SQL.

**Found** by an independent test with asyncpg (`prepared-statement-swaps-columns`), after a lookup was uploaded with its columns in another order.

**Cause.** `Portal` compared only the number and the types of the columns with those that it had described.

**Fix.** It compares the names too, except those that spell a parameter's value. The error names the routine by which drivers know to prepare the statement again.

**Cost.** None.

**Test.** `ParametersTest`.
