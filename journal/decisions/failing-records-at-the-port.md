# A failing record fails a statement at the PostgreSQL port

Area: SQL.

**The problem.** An expression that fails on a record is null for it, so that one odd line cannot stop a standing query. At the port that turned each type that DuckDB holds more narrowly than PostgreSQL into a silently wrong sum. Two such types were found in one hour, and a list of them could not be shown to be whole.

| option | verdict |
| --- | --- |
| Widen the types that were found | Done too, since a value beats an error. It leaves the kind |
| Leave `try` out, and compute everything at the hub | No top list by an expression would prune, and every argument would cross the links |
| Have sites report failures in each part | A failure is a null in four places: the sites' DuckDB, formulas, split CASEs and the hub. A filter drops the record before anything counts it. It also needs a new format on the link |
| **Ask a second question, which counts the failures** | Chosen. `try([x]) IS NULL` holds just where `x` fails, and the cutter cuts that like any other condition |

Asking it for every statement would double the dashboards' cost, and would need the records where the roll-up suffices. So `FailureRisk` bounds each number by its columns' ranges, and knows the functions that take any argument. What it does not know counts as a risk, which costs only time.

A term of WHERE is checked on the records that pass the safe terms and the earlier risky ones, and an aggregate's argument on those that pass its FILTER. PostgreSQL promises no order there, so this fails no more often than it may.
A listing's columns are computed at the hub for the listed records only, so they just go without `try`.

**Cost.** A statement with such an expression takes a second round trip, and a second read of its span. `FailingRecordsTest` shows that the usual charts take none.
