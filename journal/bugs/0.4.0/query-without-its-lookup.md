# A query that arrived after its lookup's version was cleared away stayed `running`

Area: alerts.

**Found by** reading the journal.

**How it showed.** It was not run. A query that got 503 can reach the hubs late, from a site. It then has no answers.

**Cause.** Nothing looked for a missing version. It did not count as outdated, so neither `latest` nor a replacement by the same text cut the query again.

**Fix.** It counts as outdated now, so both mend the query from its next window. Until then it is suspended with that reason. Its earlier windows still have no answers.

**Cost.** None.

**Tests.** `LookupUploadManagerTest.aQueryThatArrivesAfterItsVersionWasClearedAwayIsOutdated`.
