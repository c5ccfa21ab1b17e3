# One query for every customer's token

Area: the hub.

**Problem.** A token with a condition saw only its own queries, so a portal for 5,000 customers needed 5,000 copies of each.

**Where to filter.** `ReaderScope.includes` still means "sees it whole", and is false for another's shared query. So a route that knows nothing of sharing gives 404.
The only way in is `ReadableQueries`, and all that it gives has passed a `SharedAnswerFilter`. We rejected two other places:

- In `AnswerPages`, beside sort and search: scrapes and `answers.NAME` do not pass there, and a pin would hold, and write to disk, all rows.
- As a WHERE over `answers.NAME`: DuckDB may evaluate the customer's own expressions first, and quote another's row in an error. So rows are filtered before they reach the child,
  and an archive's blocks are never passed on whole. The condition still skips blocks, if it is `=` or `IN`.

**Which columns count.** A condition goes by the records' columns, and never by an answer's names. For the sites' dialect the plan says which output shows which column. For other SQL,
`ColumnLineage` traces that when the query is added, and the result is stored with the cut, so no read needs a child. `SharingCheck` refuses every form in which a row
can depend on another group's records. It refuses some harmless ones too, such as a UNION ALL of two aggregations.

**Bounds.** A site sends one cap for all groups that it withholds, so a high end is "own total plus somebody else's size". While any cap is in an answer, a customer gets low ends of counts, sums and maxima, and no
other end. Keeping any end that equals the estimate looked simpler, but a ratio's may do so in one revision and not in the next, which is a regress. Rollups are left out, since
they would add nothing to the customer's listed rows.

**What still shows.** Whether a site withholds anything (`degraded_by`, `exact`, `_maybe`, an `unlisted` without numbers), when a window becomes final, and how long a read takes.
These belong to the truth about the customer's own rows. A percentile's estimate is the middle of its bounds, so it moves among the customer's own values with the cap.

**A condition on `site` or `region`** hides the other sites, also in the revision. `exact` then goes by the visible sites alone: otherwise a hidden site could turn an answer inexact at what
the customer sees as equal coverage. At first [it still could](../bugs/0.3.0/hidden-site-decides-exact.md). For the same reason, outer SQL [runs over the visible sites](../runs/shared-queries-as-a-customer.md) while the window is open.

**Replacements.** Each window goes by its own definition, which must itself be shared: an earlier one may have a column that its owner never meant to show. The newest must be shared too, so that one edit takes everything back.

**Queries over answers** are neither shared nor added by a customer over a shared query. Their source can be replaced later by one whose `domain` is an alias, and merged runs of windows are cached for all readers.

**Faults.** In every seed, a third of the queries that can be shared have a `SimulatedCustomer`, whose view of each revision is recounted, and checked against regress and caps.
With the bounds passed on unchanged as a planted bug, the judge failed within the first 12 seeds that we tried.

**Cost.** A customer's 3 rows of a 50,000-row listing take 18 ms while the window is open, 30 ms when it is final, and 58 ms just after a restart. The operator's first page takes 6 ms.
These are medians of 40 reads, from one run on three cores of a busy machine. Each read scans all keys. An index for each revision would be the next step, and was not tried.
