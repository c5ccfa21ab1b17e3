# Receipts for records that no answer counts

Area: the shipper and formats.

**How it showed.** A site was written off, turned out to be alive, and heard of that from the hubs. It went on giving plain
receipts, so its producers dropped records that no answer would count. So did a site outside its `since` and `until`.
The independent check of the operators' procedures found it.

**Cause.** Ingest never looked at the fleet.

**Fix.** `ServicePeriodCheck` stands between ingest and the log. From the write-off's time it replies 503. A batch that was saved
before still gets its first receipt. Records outside `since` and `until` are saved, as the runbook promises, and the receipt has
`uncounted`; OTLP gets a warning. The check is not in the replicated state, where replaying an older log would drop records.

**Cost.** One more pass over a batch's times, not measured. A site that is cut off cannot know of its write-off.

**Tests.** `ServicePeriodCheckTest`, and `SiteAnswersTest` on real processes.
