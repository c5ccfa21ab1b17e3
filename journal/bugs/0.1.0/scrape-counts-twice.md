# The example scrape job counted everything twice

Area: clients and tests.

**How it showed.** The job scraped a query at both hubs, so a sum over its series was double. A review of the documents found it.

**Fix.** The job renames what it scrapes to `per_hub:…`. Recording rules give the usual names to the series of one hub for each
query: the one that misses the fewest sites. A `max` over both hubs would have mixed rows of two different windows.

The first rules chose one hub for each query, so a second job on the same query lost its series. The attempt to break the fix
found that, and `alerts.test.yaml` now has the case.

**Cost.** Prometheus stores each series three times instead of twice, and has it up to one evaluation later.

**Test.** `PrometheusChecks.theExampleJobCountsEachRowOnceThoughOneTargetIsDownAndTwoAnswer`, with a real Prometheus.
