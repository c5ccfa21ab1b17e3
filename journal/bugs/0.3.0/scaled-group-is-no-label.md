# A group that was scaled was no group column

Area: clients and tests.

**Found by** an independent test of the clients.

**How it showed.** `SELECT status_class * 100 AS class, count(*) … GROUP BY 1` had the right rows, but its scrape had no label `class`, and it was refused as a rule.

**Cause.** The whole query became one part by `status_class`, and a part takes only a bare key for a group column.

**Fix.** A part is the whole query only if it shows each selected group as a key.

**Cost.** Such a query has outer SQL, and so no `rollups`.

**Test.** The case `class` in `RuleTraitsTest`.
