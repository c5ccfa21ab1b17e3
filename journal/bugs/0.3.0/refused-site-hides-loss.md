# A refused site's own answers hid its loss

Area: ingest and the site's log.

**Found** by an independent test of restores.

**How it showed.** A site was restored from a backup that lacked its checkpoint and Raft's files, and so began a new log. Both hubs refused it. Its own
`POST /v1/sql` gave 0 as exact and `final`, without `data_loss`, for spans with thousands of records. After a whole but old backup, the same holds for the time since the backup.

**Cause.** A site's answer went only by the fleet, which has a loss once it is accepted. The refusal was a sentence in the leader's log file. Exports never named a loss,
so a Parquet archive took the gap for quiet time, for good.

**Fix.** `PossibleLosses` says what the log knows, and answers and exports both ask it.

- A hub that refuses a log says from what time it lacks records. The site notes that in its log, so followers and later leaders know it while cut off. Until both hubs
  follow again, later spans have `data_loss` and are not `final`, since the right folders may yet return.
- A start on disks that may be old keeps the spans that it may have harmed from being `final`, until the hubs have checked it. That covers the time before a refusal.
- A loss that was accepted at the site is marked at once.
- A new log that begins beside a copied folder counts as begun on copies, whichever node leads. Before, it did not if the leader's folder was empty.

| other way | why not |
| --- | --- |
| 503 while refused | The runbook has the operator export from a refused site |
| Derive the time from `LogWentBack` and the site's own epochs | That message also comes after an acceptance, and a new log or a memory snapshot has no doubtful epoch |
| End the mark when the fleet has a loss | An older loss looks the same, and a refusal can end without one, as when the hubs are emptied |

**Cost.** One message and one field of the log, both from format 9 on. After a power cut with a hub away, the site's own answers of about ten minutes are not `final` until
that hub is back, as at the other hub.

**Tests.** `OwnAnswersAfterLossTest`, `SiteAnswersTest`, `RecordArchiveTest` and `FolderOriginTest`.

## An archive that was made before the refusal

An independent test of this fix restored a site while it reached no hub. The archive waited only for a refusal, so it covered the lost time, and had 1 of 101 records
even after the right folders were back. It now leaves out all time that is unsettled. It goes on with later files, since an absent hub can keep a start unchecked for longer
than records are kept. `RecordArchiveTest` has both cases. The cost is exit status 4 after a power cut until the hubs have checked the site.

## What remains

Three empty folders that have reached no hub look like a new site. Spans that end before the log began are not `final` then. One that reaches into the log is, since
otherwise a new site that is cut off would have no final answer of its first hour or day. Under format 8, a refusal cannot be noted, since a node of 0.2 could not read it.
