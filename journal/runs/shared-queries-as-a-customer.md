# Shared queries, tried as a customer

Area: tests and the lab.

The question: does a token with a condition get exactly its rows of [a shared query](../decisions/shared-queries.md), and nothing that tells of others?

## Method

Two hubs and two sites ran as processes, on three cores of a crowded machine, so no time was judged. Other customers' records had marked names and sizes of 10^9 bytes.

- 60 definitions disguised the group column: aliases, expressions, PIVOT, UNPIVOT, lateral tables, COLUMNS, lookups, set operations and grouping sets.
- 13 conditions on optional fields, nulls and levels were compared with the token's own one-time question, as windows and as `answers.NAME`.
- Cursors of three tokens were exchanged at both hubs. Sorts, searches, scrapes, streams, lists, `explain` and PostgreSQL's protocol were searched for the marks.
- A query was replaced four times: by one that groups by an expression, one that swaps two names, one that is not shared, and itself.
- Seven queries were polled by conditions on `domain`, `site` and `region` while a site was flooded on 5 kB/s. Each answer was recounted and checked against regress.
  A second run, after the fixes, changed hubs with `after` at each read, cut that site off from one hub, and killed the other.
- Two windows differed only in 3,000 names of others. The finals of three queries were the same for the customer, but for positions and times.
- An export, `system.queries`, `system.questions` and a stream of many queries showed nothing of others. Boards were tried only as a list, since no panel can name a standing query.

## What was wrong

| finding | cause | fix |
| --- | --- | --- |
| **A customer's read stopped the hub,** if the window's definition was not shared with it | The 404 was thrown on the hub's thread, where only two other kinds of refusal were expected. The simulator's caller lets any exception pass | It is a refusal too. `ScopedTokenTest` has it on real processes |
| **Others' rows** under `PIVOT … ON status IN (200 AS domain)` and `UNPIVOT … INTO NAME domain` | A new column counted as a kept one if the source had its name | The kept columns are told by their number |
| **The sum of all others' bytes,** in a row with a null domain, for `domain NOT LIKE …` | `LEFT JOIN LATERAL (SELECT domain WHERE …)` counted as passing the column on. UNION BY NAME gave such a row too, without records | Neither gives a group column |
| **A regress:** with outer SQL and a condition on `site` or `region`, exact values became bounds at equal coverage | The outer SQL ran over all sites, so a hidden site's flood blurred the result | For an open window it runs over the reader's rows and sites |
| `TrafficSettings` with a skew of 1 gave every record the rank -1 | It raised 1 to an infinite power | It inverts the logarithm |

In the first flood, 81 of 251 such answers with outer SQL were inexact because of the hidden site. In the second none of 75 was, and none of its 547 answers broke a promise.
The fix costs a run of DuckDB for each such reader and revision; finals are still made once. Leaving all of that reader's open values without bounds would have cost nothing, but breaks the promise of exact answers on a link with room.

With that skew, the conditions on `domain` in `HistoryTest` and `EditedQueriesTest` had matched no row that they name. `DerivedQueriesTest` has no such condition, but had one group. All three pass unchanged with several domains.

## What stays open

A group column that is selected by `COLUMNS`, `* RENAME` or its place, or as the lookup's side of a `USING`, is not recognized. The query is then 404 for the customer. `SharedQueriesTest` has that as a known bug.
