# Standing queries over answers

Area: the hub.

## The problem

No rule could read the past, so the usual burn-rate alert could not be written. Asked once, its three days of 5,000 customers are 21.6 million rows. A hundred such rules, each revised every five seconds, were to take one core.
They also had to keep every promise of an answer, without a second place that makes a whole from parts.

## The design

- **One part.** All the windows that a derived query reads are one `Answer`, whose coverage is their sum. `OuterEvaluator` and `OuterSqlRunner` make the whole from it, with their cache and their limits on cost.
- **Stand-ins.** For the cut, each read of `answers.NAME` becomes an aggregation over records. So keys, bounds, a row's sites and upper limits are traced by the code that was there.
- **The rows are merged, and the SQL is not rewritten.** Comparisons of a window's time with constants cut time into bands. If the query takes only sums, minima and maxima, one row for each key and band gives the same result. The burn rate then reads six bands, or 30,000 rows.
- **Runs.** A band is merged from runs that are split at the roundest hour. They are cached by source and columns, so rules share them. A follower of the source's parts says which runs have changed.
- **A final follows from the sources' finals,** so each hub makes its own. We thought that it needed no claim, [which was wrong](../runs/edits-and-derived-queries-from-outside.md). It was stored beside a source's final, with which an emptied hub copied it, [and that was wrong too](reader-finals.md).

## The options

| question | chosen | the other way |
| --- | --- | --- |
| how a span slides | cached runs | Adding the new window and subtracting the old needs less memory. But coverage, minima and maxima cannot be subtracted, the old window may have expired, and each waiting window's rows must be kept while a site is away. Not built |
| bounds of a merged row | only exact windows are merged | Merging bounds would repeat the SQL's logic in Java. A flood's windows cost their own rows meanwhile |
| `final` and `X_low` in the table | as in a final | With their present values, `WHERE final` drops a window that is complete but not yet final, and a rule on low traffic then pages falsely |
| a reader and a deletion at two hubs | the reader checks again, once the other hub has it or a change's 8 s are over | An entry that announces each deletion would cost every deletion a round trip, and one that got 503 leaves the same doubt. Not built |
| how far back it sees | fixed when it is added, a little short of `keep` | All that is kept differs between the hubs by the moment at which each reads |

## What it costs

One hub with 2 GB and one site, on three cores of a busy machine, in one run: 100 copies of the manual's burn rate with different thresholds, over three days of 5,000 customers. `BurnRateLoadTest` sets that up.

| cores, in two minutes | the whole hub | its DuckDB children |
| --- | --- | --- |
| no traffic, so one or two revisions a minute | 0.23, 0.18 | 0.07, 0.06 |
| each customer has a request in every two seconds | 0.25, 0.22 | 0.66, 0.67 |

The hub's figure includes the source and the links. An outage paged 69 rules within 3 s, and the rest moments later. The 100 rules share one source: with a source each, the sources' own cost comes on top.
The gains of merging and of sharing were not measured apart. Without them a revision scans 720 times as many rows.

## What went wrong

- The first measurement read 0.3 cores. Its producer had the wrong token, so nothing changed and hardly anything was revised. That is the first row above. The traffic of the second came from a script, into the same cluster.
- A hundred such PUTs at once overran the processes that cut queries, and some got 503. One after the other, they take about 0.6 s each.
- A ratio of two sums counts as steady, and is judged on open windows. That is wrong for this hour against last week's, since only this hour is still filling or lacks a site. `QueryGrowth` now lets sums over different spans outgrow each other, in both orders.
- A sum over a subquery had only a lower bound, so a ratio of sums had none, and a burn rate was undecided whenever a site withheld a group. Each key now gets a row in doubt for each window that may hide it.
- A window shorter than its source's needs no new final of that source. A hub that was cut off would have made it final by its clock alone, unaware of a replacement. It now waits for a site's seal.
- A follower first kept an entry for each unfinished window. At an emptied hub that is every window that is kept, for each rule. It now keeps 1,024, and owes only the finals of older ones.

## Under faults

`DerivedQueriesUnderFaultsTest` holds each answer between the records that its source covered before and after the read. A planted cache that never saw a source change failed both seeds that were tried.
One that overlooked only the last two changes passed both, so the judge is weak on short staleness: reading the source first causes further changes. Rules are not in those seeds.
