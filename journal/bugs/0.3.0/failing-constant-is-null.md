# Two regressions from the guard around `try`

Area: SQL.

An independent test of the SQL found both, before [the guard](../../decisions/statement-gate.md) was released.

**`WHERE bytes < 5 * 1024 * 1024 * 1024` was final with no records.** That product overflows DuckDB's INTEGER, and used to be refused. The cutter told a failure from a null by its type,
and the guard's macro gives both the same one. HAVING and other places had never made that test. `FailingConstantCheck` now refuses every constant over the records that fails.
The test is `RefusalsTest.aRefusalNamesItsPlaceAndAWayOut`.

**`CASE try(x) WHEN … WHEN …` was refused.** The guard wanted as many calls in the text as in the tree, and the parser copies some. It now checks what it needs: that no call is left, and no text has changed.
The test is `StatementGateTest.aGuardedTryKeepsNamesTextsAndThePlacesOfErrors`.

A further test found that this refused `CASE WHEN '' = '' THEN true ELSE status = ''::int END`, a dashboard's empty filter, and that the port refused the same with `$1::text::int`.
Now a branch that a constant condition rules out is not checked, and the port leaves such a second cast to DuckDB. The tests are `RefusalsTest.aConstantMayFailInABranchThatAConstantRulesOut` and `ParametersTest`.

**Cost.** A constant that fails is refused in any other branch, even if no record takes it.
