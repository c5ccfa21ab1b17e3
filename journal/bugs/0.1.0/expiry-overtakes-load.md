# Records that expired while they were being read cost a window for good

Area: expiry and clocks.

**How it showed.** A site was cut off for longer than `retention.records`, and a query with a 30-minute window was added
meanwhile. Half a minute after the site's return that window, with 3,600 saved records, was 410 at both hubs. The independent
check of the open leads found it, with slow reads.

**Cause.** On its return the site replaces overdue records by retained totals while it loads the window. A scan whose records
expire under it fails, and `Reader` passed that on as the verdict, although the totals had taken their place.

**Fix.** Only `Cover`, which sees all that the site keeps, may call a span expired. A failed scan starts the read again.
If the read is so old that the minute of its own snapshot has expired, the totals include later records and cannot serve it.
It then fails with `StaleSnapshotException`: the uplink loads the window anew, and a site's `/v1/sql` replies 503.

**Cost.** A long scan may be repeated until the totalling has passed it. Not measured.

**Tests.** `ExpiredTimeTest.recordsThatExpireDuringAScanAreAnsweredByTheTotalsThatReplaceThem` and
`aReadWhoseOwnMinuteExpiresMeanwhileIsToBeRepeatedAndIsNotExpired`.

**Tried first.** The retry alone. It left the second case, which we found by reading.
