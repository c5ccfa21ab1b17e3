# A lambda's parameter was taken for a column, and the reverse

Area: SQL.

**Found by** an independent test of [an earlier fix](names-with-two-meanings.md).

**How it showed.** `list_transform(['x'], lambda Domain: domain || r.domain)` gave other rows than DuckDB's, marked final. `x -> x.x` was 400.

**Cause.** The cutter took every name like a parameter's for that parameter. DuckDB's rule depends on the clause, for a name in another case or with a field after it:

| where | such a name is |
| --- | --- |
| SELECT, GROUP BY, HAVING, QUALIFY, ORDER BY | a column of that SELECT's tables if there is one, and else the parameter |
| WHERE, ON, VALUES | the parameter |

A site works out every expression in a SELECT list, so a condition changed its meaning there too.

**Fix.** `LambdaResolver` applies that rule, and then spells each parameter so that it means the same in any clause.
Renaming every parameter would be simpler, but would change the cut of release 0.2's sound queries, and so [suspend them](../../decisions/cuts-of-the-last-release.md).
Refusing such names would have suspended some too.

**Cost.** None. `domain -> domain.x` in a SELECT list is still 400, as it fails in DuckDB.

**Test.** "A name is not spelled just as a lambda's parameter is" in `queries.sql`. Eleven of its first 20 statements failed before, two of them in DuckDB itself, and those were replaced.

## The second round

An independent test of this fix compared 1,289 answers with clashing names, and 34 differed.

- **Mended:** `WHERE [path FOR path IN … IF …][1] = 'p0'` counted nothing. DuckDB spells the result of such a comprehension as a struct's field, and treats a name with an alias like one in another case.
  The rule now does too. Six more statements in `queries.sql` show it.
- **Refused now:** in a correlated subquery, DuckDB can take such a name for an outer column, depending on the rest of the expression. It also takes one that is a table's alias for
  that table's row. Both are 400, with the advice to rename the parameter. Test: `AgainstDuckDbTest.aParameterThatDuckDbMayTakeForARowOrAnOuterColumnIsRefused`.
