# Many costly queries together could starve the sites

Area: floods and overload.

**How it showed.** One query may need 128 passes over each path, and the catalog took a thousand of those. It was left open when
the conditions of one query were bounded.

**Cause.** The catalog's quota counted queries and bytes, and not work.

**Fix.** `ConditionBudget` adds up what the costliest record would need of all views, and a hub refuses a query that takes it beyond 512 passes or
2,048 tests. It counts as a site works, so that ordinary queries are not refused: equal views and patterns once, and a query for a few domains
only for those domains. A query without a search and with at most 16 tests is never refused, and costs no counting.

**Cost.** A costly `PUT` goes through all views once; not measured. Queries that are stored already stay. Hubs that were apart may each have filled the budget.

**Left.** Each view also costs a site the totalling of its records. Only the number of queries bounds that.

**Tests.** `ConditionBudgetTest`, and `CatalogBoundsTest.notEveryNumberOfQueriesWithTheCostliestConditionsIsAccepted`, which was expected to fail.
