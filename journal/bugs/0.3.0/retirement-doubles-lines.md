# Retiring a site counted lines twice

Area: the shipper and formats.

Found by an independent test of the operator's procedures.

**How it showed.** A site retired in the middle of a minute, and its shipper was then moved. The finals counted 8 lines of 21,721
twice, and 722 if the shipper was paused for 4 s at that time.

**Cause.** The site saved a batch that straddled `until`, and called its later records `uncounted`. But a hub counts all of a site's
records in a window that starts before `until`. So those records counted in a query by minutes and not in one by 5 s, and no producer
could do right by both.

**Fix.** The site saves no record outside its time in service.

- Lines from `until` on are rejected, like any bad line. A batch that has only such lines is still 503, and keeps its number.
- A batch with a record that would be booked before `since` is 503 until the seal has passed `since`.
- The leader refuses a batch that would follow the seal at `until` in the log, which a lagging node cannot know.

A repeated batch must get its first receipt, though `until` may have moved since, and the log does not store it. The lines that an end
of service costs are always the newest, so `RequestBody.parseAsSaved` finds them from the receipt's `saved`.

| option | why not |
| --- | --- |
| Cut a site's totals at `since` and `until` | Totals are kept by 5 s slices, and those times are any millisecond. It would also change stored windows |
| Refuse a whole batch that straddles `until` | One stray `ts` nine minutes ahead would block a producer for nine minutes |
| Reject the lines before `since` too | A sender that reads no replies would lose them, and waiting takes only seconds |

**Cost.** If `since` lies inside a slice, a straddling batch's records of that slice are booked up to 5 s late.

**Tests.** `ServicePeriodCheckTest`, and `OutdatedBatchGuardTest.noBatchFollowsTheSealThatEndsTheTimeInService`.
