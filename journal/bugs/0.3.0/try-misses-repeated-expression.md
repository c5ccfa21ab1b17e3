# One bad record left every site out of an answer

Area: SQL.

**Found** by trying 13 spellings of `try` against [its guard](../../decisions/statement-gate.md). `try(nullif(x::INT, 0))` failed where it should have given null.
On a cluster, `count(nullif(x::UTINYINT, 0))` then had no site at all, each with the reason `timeout`, since some records' `x` did not fit.

**Cause.** DuckDB 1.5 computes an expression that occurs twice only once, in a step before, and so outside the `try`. `nullif` names its first argument twice. Plain DuckDB does the same without our guard.

**Fix.** The children run without the optimizer `common_subexpressions`. Their settings are locked, so it cannot be left out for single statements.

**Cost.** An expression that a statement repeats is computed each time. We have not measured that.

**Test.** `StatementGateTest.tryCatchesTheFailureOfAnExpressionThatItHoldsTwice`.

An independent test then found the same with `x::INT IN (…)` and five or more values. The optimizer `in_clause` makes a join of that list, outside the `try`, so it is off too (`tryCatchesTheFailureOfARepeatedExpressionBeforeALongList`).
A row is now compared with each value of a list in turn: on crowded cores, 1,000 texts took 2.2 s for a million rows.

The other spellings gave the true sum or were refused, and none of DuckDB's own macros holds a `try`.
