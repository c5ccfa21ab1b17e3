# An open answer over answers was exact for no single position

Area: the hub.

**How it showed.** [An outside test](../../runs/edits-and-derived-queries-from-outside.md) recounted open answers by their `through`, and found further records in six that said `exact`.

**Cause.** The windows that such an answer reads are revised one after the other, and can be far apart in a backfill. `through` was the least of their positions.

| option | why not |
| --- | --- |
| keep the least, and give only upper bounds | Lower bounds would fall, and so would `through` when a window lacks a site |
| add a field for the furthest | `exact` would still be untrue for a client that knows only `through` |
| keep the last answer until the windows meet | They do not meet during a backfill, nor for sources that are reported at different moments. That breaks the 15 s |
| **the furthest, with only lower bounds from the windows that are behind** | chosen. The parts of any query do the same (`CombinedPartCoverage`) |

- **Rules go by the rows as read,** each window at its own position. A ratio would otherwise be undecided for a whole backfill. So pages are as early as before.
- **Bounds are dropped for a whole stretch of windows,** by leaving out columns, so merged rows stay merged. Dropping them window by window would unmerge a day's backlog.
- **A lower bound stays only for a count or a sum in a source that lists all its groups.** A plain sum of those is now such a total too, so that it also holds along a chain.
  A rule over such a sum is therefore judged on open windows, like one over the first source.

**A second cause** showed once the first was mended: one answer in 30 lacked a record that was booked ahead, into a window that had not begun and so has no answer.
The hub now looks for such records in its totals, and the answer is not exact while there are any. It also takes the position of those totals, or an exact answer could be followed by one with bounds at the same coverage.

**The price.** In a simulated fleet without faults, 55 of 60 reads of a sum over 5 s windows are exact. A query over sources with different `refresh` is exact less often.
While a site is away the answer stays exact, unless a window has nothing of it, as after a hub's restart. The estimates are the values that it showed before.

**Not changed:** a one-time question over `answers.NAME`. It is exact about the table as it was read, and its `through` is the least of the open windows. Release 0.3.0 documents that `exact`, and the PostgreSQL port refuses all else.

**Tests.** The three in `DerivedQueriesTest` that begin with `anOpenAnswer`, and `DerivedQueryJudge`, which now recounts each answer of the seeded faults by its own `through`.
