# A percentile rule made a flooded site's reports late

Area: clients and tests.

**Found by** tracing [the flood of evenly used keys](flat-flood.md).

**How it showed.** A round of reports took longer than the refresh, and every query of the site missed the 15 s.

**Cause.** To bound a percentile's threshold, each report read every bucket of every withheld group, up to three times.

**Fix.** `IndexedPartial` keeps each group's count above a threshold, and updates it as buckets are merged or moved.

**Cost.** Eight bytes for each group and threshold, for up to eight thresholds.

**Tests.** `IndexedPartialTest.aReportDoesNotReadTheBucketsThatAnEarlierOneHasCounted` and `countsAboveABucketFollowMergesAndMoves`.
