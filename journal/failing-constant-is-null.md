# Two regressions from the guard around `try`

An independent test of the SQL found both, before [the guard](statement-gate.md) was released.

**`WHERE bytes < 5 * 1024 * 1024 * 1024` was final with no records.** That product overflows DuckDB's INTEGER, and used to be refused. The cutter told a failure from a null by its type,
and the guard's macro gives both the same one. HAVING and other places had never made that test. `FailingConstantCheck` now refuses every constant over the records that fails.
The test is `RefusalsTest.aRefusalNamesItsPlaceAndAWayOut`.

**`CASE try(x) WHEN … WHEN …` was refused.** The guard wanted as many calls in the text as in the tree, and the parser copies some. It now checks what it needs: that no call is left, and no text has changed.
The test is `StatementGateTest.aGuardedTryKeepsNamesTextsAndThePlacesOfErrors`.

**Cost.** A constant that fails is refused even in a branch that no record takes.
