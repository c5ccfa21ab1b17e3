# Questions as operators and their tools spell them

Area: SQL.

## The problem

The cutter's rules came from 44 questions. I wrote 112 others from what I know of Grafana's, Superset's and Metabase's SQL and of CDN operators' habits; none was captured from those tools.
Each ran once and as a standing query, against DuckDB over the same records, first without nulls and then with 7% of them in six columns.
No answer was wrong, and the 14 that were refused are wrong in DuckDB too or among the documented refusals. But many sent far more than they needed.

## The rules

| what was written | what crossed | what crosses now | where |
| --- | --- | --- | --- |
| several distinct counts, or one beside a percentile | every combination of their values | each column's values, and a histogram | `PartLayout` |
| a percentile under ROLLUP, or by `status // 100`, a lookup's column or `strftime` | every latency | histograms | `PartLayout`, `TimeSteps` |
| `arg_max(path, latency_us)`, `last(x ORDER BY ts)` | nearly each record | each path once | `ExtremePick` |
| a top list with a share of the total or a rank, or cut by `row_number()` | every key | the top | `Rankings` |
| a chart over a grouped data set | all the inner keys | the outer ones | `Reaggregation` |
| DISTINCT, or a test of a key, between the groups and the LIMIT | every key | the top | `Simplifier` |
| a chart of the top five, as a one-time question | every key for each step | five keys, in a second round | `PartRounds` |
| `time_bucket` with an offset, `trunc`, `x - x % n`, `date_diff` | each millisecond | steps | `TimeSteps` |

These were compared by their parts, and not by bytes on a link.

The parts of one aggregation are stacked with UNION ALL BY NAME and grouped once. Joining them would need a case for null keys and one for grouping sets.
A single distinct count keeps its totals in the same part, because parts that drift apart under load lose their upper bounds.

## What still sends every key

- A top list by a count that also shows a distinct count, a top list within each group, and a standing chart of the top five. Each needs the hub to pick keys for another view.
- A top list by a decimal sum that is cast to FLOAT, as Metabase writes a share. The dialect cannot round that as DuckDB does.
- `epoch(ts)::BIGINT` sends each millisecond. It rounds halves to even, so no coarser step decides it.

## A final that could not be read

An aggregation with a second read in a subquery gave a hidden column that its cut did not declare. From memory that did no harm. From the disk, after a restart, the row's end was misread and the reply was 500.

## The first chart

These are single runs on three cores of a machine whose load was about 100, with all eight nodes on them, so they are rough. The chart has 1,440 windows of a query with outer SQL, and was asked 15 s after the hub's restart.

| state | the first chart, ms | the next five |
| --- | ---: | --- |
| no child running, as without a PostgreSQL port ([earlier](outer-sql.md)) | 2,146 | 98 to 408 |
| a child for questions | 1,374 | 123 to 171 |
| `SqlWarmUp` also starts the child for open answers, and charts stored finals | 334 | 130 to 179 |
| one part's coverage is not merged again, and constant queries are shared | 224 | 89 to 123 |

Sharing the cutter's constant queries took a panel's cut from 45 to 67 ms down to 29 to 35 ms (medians of 21, four times in turn on two hubs).
Twelve panels at once took 4.2 s the first time, when each of five waited for a child of its own. Children now start in the background. Over 90 s of 2,000 records a second, twelve take 1.2 to 1.7 s by HTTP, and 1.4 to 1.7 s by psql.
The spans of those two runs differed, so they do not measure the pool's change by itself.
