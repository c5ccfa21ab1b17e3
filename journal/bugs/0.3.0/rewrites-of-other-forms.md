# Rewrites that took one form of SQL for another

Area: SQL.

An independent test of the SQL found the first. Reading the other rewrites for the same mistake found the rest. The first three gave a wrong answer that was exact and final.

| how it showed | cause | fix |
| --- | --- | --- |
| `GROUP BY trunc(epoch(ts), 1)` had 5 rows for 50 | the second argument was ignored, so sites sent whole seconds | the rewrite needs one argument |
| `mode() WITHIN GROUP (ORDER BY status)` gave the number of records | an aggregate without arguments was taken for `count(*)` | `CallArguments` moves the argument in, and only `count` is a count |
| `bytes.sum()` did too, and `status.greatest(a, b)` ignored `status` | DuckDB parses the name before the dot as a schema | the same |
| A lookup's column with `1` and `1.0` counted as unique | its texts were compared | only types with one text for each value can be unique |

An independent test of the clients then found three more, and trying their neighbours found the other cases in these rows.

| how it showed | cause | fix |
| --- | --- | --- |
| `GROUP BY ALL` gave a row for no records if a subquery's column was a constant, and none if an item was an uncorrelated subquery | the groups were chosen after the columns had been spelled out | an item is grouped by if it reads a column as it was written |
| `ROLLUP(b, a)` never made `a` null alone if both had one value, nor a constant within `coalesce` or HAVING | groups were matched by their spelled-out values | under grouping sets each column bears a mark, and no query is merged into such a one |
| `count(r.status)` within a subquery of a lookup counted the part's groups | SQL gives such an aggregate to the outer query, and no step looked for one there | it is refused, with the spelling that works |
| A question with a recent `from` and no `to` got every test of `ts` wrong | it was cut for an empty span, and then asked for 5 s | the end is settled before the cut |

**Cost.** None.

**Tests.** The last two groups of `queries.sql`, `AgainstDuckDbTest.aQuestionThatBeginsAfterTheNewestSealStillTestsItsTimes`, and `LookupTableTest.twoSpellingsOfOneValueAreNotUnique`.
