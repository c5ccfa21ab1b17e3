# The PostgreSQL port gave other values than PostgreSQL, with no error

Area: SQL.

**Found** by an independent comparison with PostgreSQL 15 (`port-mean-of-intervals-is-off`, `port-misplaces-short-steps`, `port-differs-without-error`).

| statement | cause | now |
| --- | --- | --- |
| `avg` of intervals | DuckDB adds the division's remainder | means of months, days and microseconds |
| `floor(extract(epoch …) / 0.1)`, products and differences of seconds | a double stood for an exact numeric | computed on whole microseconds; what cannot be is typed as inexact |
| an element of `percentile_disc(ARRAY[…])` over an integer | the array was not typed | refused, like any quotient that may be of integers |
| a row BETWEEN rows | a null was the greatest value | column by column |
| `SELECT bytes::text … ORDER BY bytes` | a cast keeps its column's name in PostgreSQL | sorted by the selected value |
| a lazy quantifier beside alternatives | PostgreSQL takes the longest match then | refused |
| `char(n)` against a text with spaces, `string_agg(x, NULL)`, `floor(log(5, 125))` | not translated | translated; the last is refused |
| `round` or a cast of a half whose type the statement does not tell | DuckDB's rule was taken | an error at just such a value |

**Cost.** `floor` of a product of a mean of seconds is refused. HTTP and standing queries still give DuckDB's mean of intervals, as they promise. `\w` and `[[:alpha:]]` match only ASCII, as in PostgreSQL's C locale.

**Test.** `DialectTest`, with 34 more values that were recorded from PostgreSQL 15.
