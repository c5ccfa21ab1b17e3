# An array lost its cast, and an empty one dropped nulls

Area: SQL.

**Found** by an independent test of the SQL clients. `= ANY($1::timestamptz[])` ignored offsets, 200.4 matched the status 200, and `<> ALL($1)` with no values left out the records with a null.

**Cause.** `ParameterFiller` skipped the cast, and the elements of an array in text got no type. It wrote an empty array as `IN []`, which is null for a null.

**Fix.** Each element is written as a single parameter is, with the array's type and cast. An empty array becomes `IN (NULL) IS NULL` or its opposite, which is never null.

**Cost.** None that shows.

**Test.** `ParametersTest.aValueWithoutATypeIsNeverRoundedAndKeepsItsCast`.
