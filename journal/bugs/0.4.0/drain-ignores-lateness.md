# A drain sealed past the lateness and the leases

Area: ingest and the site's log.

**Found** by an independent test on real processes, `drain-ignores-lateness`. With a `lateness` of 40 s and records that came after 25 s, four finals from before a drain counted 400, 300, 0 and 0 of 400 records, with no mark.

**Cause.** From the drain's entry on, the log refused every batch, and the leader sealed by its clock alone.

**Fix.** A drain first [closes the time before it](../../decisions/closing-drains.md). The same finals now count 400 each.

For 25 s after a drain the leader also leaves the leases alone. A healthy shipper used to count as silent until it had caught up, and `SkycubeProducerSilent` paged.

**Cost.** Earlier windows wait while a site is off that has not closed that time. A drain lasts at least the lateness. Until format 11 is confirmed, drains work as before.

**Tests.** `DrainTest.whatTheLatenessStillAllows…`, `aBatchThatReachesIntoTheDrain…`, `aLeaseThatIsBehind…` and `aLeaseIsNotSilent…`.
