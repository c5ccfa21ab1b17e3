# Questions that were refused without need

Area: SQL.

## The problem

Of [112 questions](operators-spellings.md), 14 were refused. I wrote 80 more from what I know of Grafana, Superset and CDN operators; none was captured from those tools. Each ran once and, if it was taken, as a standing query,
against DuckDB over the same records with 7% nulls. No answer differed. Some 30 further ones then tried each promise about the SQL. After the first changes, all 192 ran again as one-time questions.

One answer was misleading. PostgreSQL's `substring(path FROM 'pattern')` fails in DuckDB for every record, so every record had a null, and the query was 200.

## The rules

| what was refused | the rule | where |
| --- | --- | --- |
| `to_char`, `date_bin`, `~*`, `width_bucket` and the like | calls that fail in DuckDB are translated in the syntax tree | `PostgresFunctions` |
| log lines of the top client, or above the 99th percentile | such a subquery is answered first, and is a lookup in a second cut | `PickingSubqueries` |
| log lines under EXISTS, a SEMI or ANTI join, or IN under OR; a table of parameters | any one equation with a lookup is a list, and a table of one row is constants | `LookupFilters` |
| DISTINCT ON | it is GROUP BY with `first(x ORDER BY …)` | `DistinctRecords` |
| `any_value(x)` | the least value is one of the right answers | `RecordQueryFinder` |
| a lookup's ANTI JOIN with the records | its right side may be DISTINCT | `ImpliedClauseWriter` |
| a limit on the time over a grouped data set, without `from` | the WHERE moves into the subquery, and a test of a time key to the sites | `Simplifier` |

`FailingConstantCheck` refuses a text that fails whatever the record is.

## Options that lost

- **Macros in the child for PostgreSQL's functions.** A macro hides all of a built-in function of its name, so `date_trunc` with three arguments or `substring` with a pattern could not be added. Not built.
- **Rewriting tokens at the PostgreSQL port,** as before (ace37b75a). A panel's SQL could then not be made a standing query, which is added over HTTP.
- **Adding a list of text keys to a waiting part,** as before (ace37b75a). It served only IN and joins on texts, and only as a saving. Log lines need the test before their LIMIT, and each further kind of test would have been written twice.

## What is still refused

- Functions of ClickHouse and Athena. The refusal gives DuckDB's spelling.
- A PIVOT without its values. DuckDB's parser makes two statements of it, and gives no tree.
- Log lines that `answers.NAME` picks, or a join by several conditions on the record. A FULL JOIN with filtered records. `* RENAME` among records.

The test double of the sites merged equal log lines, and ignored their expressions. Four new queries failed for that alone, and were right on real nodes.
