# SQL above the sites' dialect

Area: SQL.

## The problem

Of 44 questions from CDN operators' manuals and dashboards, 0.1.0 answered 7. It had no CASE, `round`, subquery, window function or distinct count.
Growing the hand-written dialect to cover them means writing DuckDB again. Handing the whole query to DuckDB over the partials answers them, but ships every group and loses
every bound, and those are what the product is for.

## The decision

A cutter on DuckDB's own syntax tree writes *parts* in the dialect and *outer SQL* over their rows. The dialect's compiler is always tried first, so stored queries keep their
views and fingerprints. With times, more keys, percentiles and log lines in the dialect, all 44 are answered, the 24 standing ones also as finals.

| option | outcome |
| --- | --- |
| Calcite as the planner | An earlier trial answered 39 of 44, two of its 84 queries silently wrong, and still needed DuckDB for the meaning. Not built |
| cut, but fold nothing | Answers all 44. A top list sends every key. Not built |
| cut and fold (chosen) | Five top lists and thresholds over 20,000 keys cost 57,723 bytes in the plain spelling and 55,219 with CASE, `countif`, `round`, a cast, WITH and a subquery; one run each, two sites |

Folding rests on four rules, each of which replaced a list of cases.

- **Pieces.** An expression over a record is split into tests and simple values. That one step turns CASE, COALESCE, `countif`, boolean casts and casts that can fail into FILTERs.
- **Monotone values.** A comparison of a value that only rises with one column is a range of that column. DuckDB finds the range's end by a search of at most five queries, so
  its casts of texts, dates and zones are not copied here.
- **Alignment.** HAVING and LIMIT move into the part if its groups are the query's, one to one. That also holds through `floor(epoch(ts) / 60) * 60` and a join on a unique column.
- **Ask the compiler.** A value is folded if `Plan.compile` takes its text. The cutter has no second list of what the dialect has.

`round`, casts and choices became terms of the dialect, and not rules of the outer SQL. ORDER BY and HAVING over a rounded value need its bounds inside the plan, or ties after rounding would be wrong.

## Standing queries

| choice | why | what it costs |
| --- | --- | --- |
| One catalog entry holds the cut, and its parts are derived | Hidden entries for parts could be half stored, half deleted, or lose their name apart | The outer text goes to the sites too |
| The outer SQL runs when an open answer is read. Its finals are stored beside the first part's, by one thread | A final then rests on its parts' finals by construction, and copying and voting know nothing new. When finals were only cached, a cold chart took 5.5 s | The parts' finals are kept too. The results cross unasked before a copied final's heading, up to 16 MiB, so another DuckDB does not compute them again. Two hubs that each make a final still each run the outer SQL |
| Parts at different positions give an answer that claims only lower bounds | Holding back the last matching answer would break the 15 s whenever a costly part is sent less often | Such an answer says little until the parts meet; a reader waits up to a second for that |
| Lookups travel in the catalog, in pieces of 30 KiB, behind all queries | It is the only store that is on two machines with one hub down, and is regained from the sites | Every site stores every lookup. Sending one to the other hub and three sites would do, if sites never evaluate joins |

## Measured

All nodes of two sites and two hubs ran on four cores of a busy machine, at 1,000 records a second for each site. These are single runs, with every try listed in order.

| question | ms |
| --- | --- |
| a day of `answers.NAME` in 1,440 windows, while its finals were still being made | 564, 364, 566, 281, 282, 191 |
| the same for a query with outer SQL, from an empty cache | 5,532, 333, 204, 147, 104, 95 |
| the same with stored finals, after a restart and with no child running | 2,146, 408, 144, 156, 98 |
| twelve panels at once that end at the present; the first round starts the children | 4,974, 1,537, 752, 726 |
| a panel beside one endless query and two that want all memory | 544, 110 |
| a join with a lookup of 16 MiB; a child keeps it once it is loaded | 2,959, 576, 91 |

The finals of 2,000 queries with outer SQL took one child 5.6 s a minute, which is 2.8 ms each. So one thread suffices for 10,000 queries by the minute.

Of 150 readings of an open query with two parts, all covered one position. With `"live": "bounded"`, 380,000 records in a window, a hub killed and the other's child killed,
83 answers of four queries were checked against the records: 27 were not exact, every bound held, and the finals were equal at both hubs.

Bytes were compared only between spellings. Of the 24 standing questions, three with a LIMIT cannot prune, since they filter or group by a regular expression. They wait for expressions at the sites.

## What went wrong

- **The JDBC driver's streamed results end silently if a later row fails.** A query whose error came after 400,000 rows gave those rows and success. Results are materialized instead, under the kernel's limit.
- **`epoch(ts)::BIGINT` was taken for one-to-one with `ts`,** so HAVING and LIMIT were applied to milliseconds. Some 2,400 random queries had passed; reading the rule again found it. Random queries find only what their grammar can say.
- **DuckDB's meaning includes its optimizer.** `CAST(bytes AS INTEGER) < 1000` does not fail for large values, because the cast moves to the constant. The cutter does the same.
- **`try()` around a correlated column** binds, and then fails when it is planned. Only what reads the record alone is wrapped.
- **A stream's ids stayed 0** for queries with outer SQL, because the follower of the parts did not pass on how far they were settled. An independent check of the promises found it.
- **Values of a lookup turned null.** [DuckDB's `try()` wrote beyond a buffer](try-corrupts-memory.md), in another question.
- **IN and BETWEEN were split into comparisons one by one,** although DuckDB first casts all their operands to one type. `bytes IN (1099511627775.00001, 1e0)` gave a wrong final. The dialect had refused such lists for this very
  reason, and the cutter took over what it refused. Whatever the dialect refuses needs a test above it.
- DuckDB's limit on memory misses `repeat()`. The child sets `RLIMIT_DATA` on itself, and `RLIMIT_NOFILE` to 0, after it has loaded its classes and time zones.

## The details in release 0.4

**Which aggregates get a part of their own.** Aggregates that need different further keys get a part each, so `count(DISTINCT client_ip)` beside `count(DISTINCT path)` or a percentile does not send their combinations. Totals that HAVING or a LIMIT goes by get a part without those keys. A percentile has a part for each grouping set.
Without GROUP BY, `arg_max(path, latency_us)`, `arg_min` and `mode` are top lists of one row. With GROUP BY they send each path once, as `max(path)` and `last(path ORDER BY ts)` always do.

**What still prunes.**
A top list *prunes*: only the groups that can be in it cross the links. It still does so with a share such as `count(*) / sum(count(*)) OVER ()`, with ranks or running sums in its own order, when it is cut by `row_number() <= 10`, and as a sum over a grouped subquery.
A join on a lookup's column without duplicates still lets a top list prune.
One of up to 256 rows goes to the sites as part of the query, so a top list may group by its text and integer columns, and log lines may be picked and ordered by them.
A lookup that picks up to 1,000 values of one column, by `IN (SELECT …)` or an inner join, becomes a list that the sites test. That works for log lines too.

**Several reads of the records.** A query may read `requests` in up to 16 ways, as a chart of the top five domains does. An exact answer covers the same records of each site in all of them.
If a site is written off or loses data after one read of a window is final and before another is, the sites read that window again. Until then it has no rows, and if they no longer have it, it is 410.
If one read picks up to 1,000 texts for another, by IN or a join, a question about a sealed span asks the sites twice, and only those keys cross. A standing query sends them all.

**The limits of its processes.** The outer SQL runs in a child process that can open no file or socket. It has 512 MiB of memory, and its result may take 64 MiB; at a site node, 256 and 16 MiB. A result may also take no more than 1/32 of the node's heap, and a row 1 MiB. It may run for a question's `timeout`,
but for 10 to 60 s. A standing query has 10 s, and more for large parts. Beyond that it is killed, and the question is 422. A standing query is then suspended for a minute, with the reason in its `state`; its parts and its much smaller windows go on. A window with over 100,000 groups meanwhile keeps its last answer, which names as missing the sites that have reported since. If it has had none, it has its first rows at most. If the hub has forgotten it, or `after` is given, it is 503.

A stream waits for the final.

**How many processes a node starts.** A hub starts up to six such processes for questions and four for standing queries, each of 1 GiB at most, and ends all but the last of each kind after 10 idle minutes. It starts the first ahead of need if it has a PostgreSQL port, or a standing query with ten minutes of history. A site node starts up to three for questions, and up to four for expressions.
Each token gets a share of those for questions and standing queries. Large queries, from about 2,500 listed values on, are analysed in turns, one for each 384 MB of heap. One that has waited 20 s is 503.
