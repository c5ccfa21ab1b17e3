# Rewrites that took one form of SQL for another

An independent test of the SQL found the first. Reading the other rewrites for the same mistake found the rest. The first three gave a wrong answer that was exact and final.

| how it showed | cause | fix |
| --- | --- | --- |
| `GROUP BY trunc(epoch(ts), 1)` had 5 rows for 50 | the second argument was ignored, so sites sent whole seconds | the rewrite needs one argument |
| `mode() WITHIN GROUP (ORDER BY status)` gave the number of records | an aggregate without arguments was taken for `count(*)` | `CallArguments` moves the argument in, and only `count` is a count |
| `bytes.sum()` did too, and `status.greatest(a, b)` ignored `status` | DuckDB parses the name before the dot as a schema | the same |
| A lookup's column with `1` and `1.0` counted as unique | its texts were compared | only types with one text for each value can be unique |

**Cost.** None.

**Tests.** The last group of `queries.sql`, which `AgainstDuckDbTest` runs, and `LookupTableTest.twoSpellingsOfOneValueAreNotUnique`.
