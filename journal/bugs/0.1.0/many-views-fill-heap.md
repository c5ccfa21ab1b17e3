# Many queries with many groups filled a site's heap

Area: floods and overload.

**How it showed.** 200 queries by domain and path, each with a percentile and a condition of its own, under 10,000 records a second. The leader, with 512 MB,
died of `OutOfMemoryError` after 10 s, and both others 12 s later. An independent attempt to break the other fixes found it. It is older than they are.

**Cause.** The cube totalled some 20,000 gathered records under every view before it looked at its memory. The scans that a new leader makes of the
open slices kept all that they had coded. And tables of up to 256 kB never spilled, although each outbox of each view has several.

**Fix.** The `Aggregator` looks at its memory after each family of up to four like views, and hands its tallies over once they outgrow their share. A scan for new views
gives its slice up where the live totals would. While two thirds of the heap are in use, tables of over 16 kB spill too, up to 20,000 mappings.

**Result.** In the same check no node stopped in 150 s. The leader then had 307 MB in use and about 4,500 mappings. Such a site is still far short of CPU,
and slows its producers down.

**Cost.** Not measured. Work is added when memory is short, and one more lookup of the groups for each four views with the same filter and keys.

**Test.** `MemoryTest.oneBatchUnderManyViewsIsHandedOverBeforeAllOfThemHaveTotalledIt`, and the one after it. No test in the build fills a heap, so only the check showed the spilling.
