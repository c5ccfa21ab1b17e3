# An alert's records were shown without its filters

Area: clients and tests.

**Found** by an independent test of the console. For a rule with `lower(path) LIKE …` or `GROUP BY lower(domain)`,
"Look into its records" showed all records, without a word. After Back the alert's group was dropped, and a search
never became a filter.

**Cause.** `/v1/explain` read `where` and `dimensions` off the sites' part, and gave none if that held an expression for
their DuckDB. The part is the wrong source anyway: it lacks the conditions that the hub works out, and
`upper(site) AS site` was taken for `site`. The alert's group was kept only in memory.

**Fix.** `RecordConditionsFinder` takes both from the query's own tree, before it is cut. The reply gains
`group_expressions` and `where_is_whole`. The console makes filters of those, of null and shortened labels, and of a
search. It names whatever it cannot make a filter of. The group is in the address.

**Cost.** Explaining a query with outer SQL parses it once more.

**Tests.** `RecordConditionsTest`, and `ConsoleRecordsChecks` in Chromium.
