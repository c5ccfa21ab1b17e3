# A `min` or `max` over no records could not be read from the roll-up

Area: SQL.

**Found by** an independent test of expiry, once, and then by checking the parts of 500 random questions against the roll-up's view. Of those parts, 17 could not be derived.

**How it showed.** `SELECT count(DISTINCT status), max(bytes) FILTER (WHERE ts >= …)` got 410 for a span that the roll-up has, if no time of the span passed the FILTER.

**Cause.** The first guess, `count(DISTINCT status)`, only sent the query through the cutter. That knows such a FILTER to be false, and had no formula for the extreme of no values. So it fell back on
grouping by `bytes`, which needs the records.

**Fix.** Such an extreme is null. All parts of the 500 questions can now be derived.

**Cost.** None.

**Test.** The last two rows of `PartLayoutTest.eachPartHasOnlyTheKeysThatItsAggregatesNeed`, and "No record of the span can pass a FILTER" in `queries.sql`.
