# Expired windows passed for empty ones, or spoilt a new reader

Area: the hub.

Found by an independent test of stored finals, with four scripts.

| script | what it showed | cause |
| --- | --- | --- |
| `roll-up-remade-from-no-windows` | One hub had 18 as a final, and the other 0 | Expired definitions leave the catalog, and a reader went only through the remaining ones |
| `edits-hide-expired-windows` | 16 records summed to 0, and 326 to 148 | The same for questions. With no lower limit, each definition began at its own oldest kept window |
| `sum-over-answers-skips-expired` | 156 of 250 with a join, WITH, OR or `date_trunc` | A lower limit was found in one shape only, and "none found" meant "from the oldest kept window" |
| `longer-keep-spoils-new-readers` | A new reader was never final | It looked back for the new `keep`, into windows that had expired before the edit |

The same mistake made a question with no lower limit 410 after `retention.finals` was raised.

**Fix.** `QueryTimeline` says what has become of each window, and `WindowTimeTestFinder` finds a question's limits wherever they stand. See [the decision](../../decisions/query-timeline.md).

**Cost.** Once a window has expired, a question with no plain lower limit is 410 if it compares a window's time with a lookup's column or a shifted time. Each of its other tests of time costs one more statement, over the starts of the expired windows.
An expired definition stays in the catalog for a day longer while something reads its query.

**Tests.** The first four of `ExpiredSourcesTest`.
