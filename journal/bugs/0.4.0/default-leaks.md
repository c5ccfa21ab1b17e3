# A cursor outlasted sharing, and anybody could read the queries' names

Area: the hub.

**Found** by reading the manual, and shown by `cursor-outlasts-sharing`: 100 s after sharing had ended, a cursor gave 489 more rows. `/metrics` named every query and rule without a token.

**Cause.** A pinned revision was served without asking its query. One scrape served all readers.

**Fix.** Each page of a window checks that a token with a condition may still read it. A scrape names queries only to a token without a condition. For others, all rules' alerts are summed under an empty name.

**Cost.** A customer's page takes one call to the hub's thread, and its cursor ends when its query is deleted. Prometheus needs a token for the metrics by query.

**Tests.** `ScopedTokenTest`, `RandomRequestsTest`.
