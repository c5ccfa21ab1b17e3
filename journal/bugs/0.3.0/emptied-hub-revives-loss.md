# An emptied hub made a sound site reject a backlog

Area: ingest and the site's log.

Found by an independent test of [the check of old disks](../../decisions/starts-on-old-disks.md), which had brought it in.

**How it showed.** A site had once been restored, and its loss accepted. Later a hub was emptied. The site then rejected lines of its downtime that
it had taken before. After a further power cut it could reject that cut's whole backlog.

**Cause.** A hub told the site of every loss that it had ever accepted. An emptied hub no longer knows the lost seal, so it named the restored
log's start, which is later. The site took any seal above the one that it knew for a new loss, at its newest start.

**Fix.** A hub tells of an accepted loss only while the log has a start, at or before that loss, that not both hubs have checked. Each chain
already says how far they have. That mark now also covers a start by `accept-data-loss`.

| option | why not |
| --- | --- |
| An emptied hub says nothing | If it was emptied between the loss and the check, the site would take its silence for a pass |
| The message names its loss, and the site decides | It changes the link's format, for what the hub can tell by itself |

**Tests.** `CopiedSiteTest.anEmptiedHubMakesNoNewLossOfAnOldOne`, `aHubThatPassesOnTheOthersWordMakesNoNewLossOfAnOldOne` and `aSealOfThePresentHistoryIsNoSignOfALossThoughTheSiteOnceLostData`.
