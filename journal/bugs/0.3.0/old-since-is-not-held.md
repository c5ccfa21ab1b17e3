# Unread windows of an early `since` expired at the sites

Area: clients and tests.

**Found** by an independent test of the core. Release 0.2 has it too.

**How it showed.** A query's `since` was older than the retention of finals, but the sites still had that time. Its first window was 410 when it was read 90 minutes later.

**Cause.** Such windows were made only on reading, and nothing kept their records until then.

**Fix.** The newest 10,000 of them, within 400 days, are made like any other old window.

| option | why not |
| --- | --- |
| Have the sites keep all since that time | They would retain every query's totals for as long as finals are kept |
| Make them all | A `since` of 0 has 360 million windows of 5 s |

Earlier windows are still made only on reading. With the default retention, the sites have none of those.

**Cost.** With five hourly or daily queries since 1970, an emptied hub was 503 for 290 s, against 80 s under 0.2.0 (one run each). The limit of 400 days came after that, and was not timed.

**Test.** `ExpiredWindowsTest.aWindowFromBeforeTheRetentionOfFinalsOutlastsItsRecordsAlthoughNobodyHasReadIt`.
