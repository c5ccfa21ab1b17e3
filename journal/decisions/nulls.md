# Nulls without a new data path

Area: ingest and the site's log.

**The problem.** Four of twelve usual logs have no latency, so every measure must take null. A sum, mean or percentile then needs the number of its values, while view ids and fingerprints name stored data and must stay.

| option | why not, or why |
| --- | --- |
| A filter `IS NOT NULL` and its count | It changes the id of every view with a sum, and doubles the counts that cross |
| The number of nulls in the high bits of a sum | It is free without nulls. But a table holds only 32,768 large sums, and their caps set no limit |
| Nulls only in clusters that are founded from now on | Older clusters could never read those logs |
| **A trailing fold that counts the nulls** | Chosen. It follows from the view, so the id omits it, and old chunks read as 0. A column of zeros costs the codec one flag a table |

Null itself is in band: -1, or the byte FF. Both sort last as keys, so dictionaries and codecs needed nothing. Filters keep two values, and the binder decides by the number of NOTs whether a null passes.
A hub widens the open windows of an older release at its first start. At first it dropped them, which made each 503 until it was final. The CPU that the column of zeros costs was not measured.

A condition that every value passes, such as `bytes >= 0`, was dropped from a released plan, and now leaves out nulls. Its id cannot stay, since the query without the condition has it. Letting such a query count nulls would differ from DuckDB, and a second lookup would touch every reader of finals. So a hub copies its finals once, at its first start. Its open windows started without totals, and regressed. They were then kept back until they were final, which for a window of a day is a day of 503. Now the hub copies the former view's totals and coverage to the new id, and the sites' new chains start over on top of them, as after any change of leader. A changed `FILTER` [needs its totals rearranged](../bugs/0.3.0/filter-windows-lost-at-upgrade.md).

**What failed.** Ranges were clamped to -1 as "below all values", so one far below zero matched nulls. `RandomHistoryTest` found it. A rule on a mean lost its pruning while made-up groups could have any number of nulls: 54 kB against a limit of 46 in `TrialTest`.

**Tests.** Each query of `outer`'s `AgainstDuckDbTest` also runs with a quarter of all fields null. The random records of `sql` and `site.views` have null measures.
