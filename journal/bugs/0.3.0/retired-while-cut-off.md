# A site that was retired while cut off went on confirming records

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** `apply site` gave a cut-off site an `until`. The site confirmed 370 records, and the finals counted 90.

**Cause.** Any quorum could retire a site, and the site judged by the last fleet that it had heard of.

| option | verdict |
| --- | --- |
| Require the site to be in reach | A site seems so for 7 s after a cut |
| Reply 200 only once the site has stored the new version | The 503 leaves the retirement in force, and the receipts as wrong |
| Require its vote in every ballot | A value that others have accepted must be decided without it, or its loss stops all finals |
| **It accepts first** | Chosen |

**Fix.** A ballot that chooses an earlier `until` asks the other voters only once that site has accepted. So whatever a later ballot finds accepted, the site has in its log. While the site holds such an undecided version,
it refuses batches with records from that `until` on. If it does not accept within 3 s, another ballot ends the vote.

**Cost.** One more round trip. A site that is out of reach cannot be retired, only written off.

**Several sites in one file.** One accepted and the other was cut off, and the next ballot then found the version accepted and decided it. But only a ballot's proposer can decide in it, and this one had given up.
So it now passes over what was accepted in such a ballot. A first try did so for a single site too, and so dropped a retirement that its site had accepted. The other hub cannot know that, so the fault remains if the proposer dies just then. `apply site` retires one site at a time.

**Tests.** `SiteStandingTest.aSiteIsRetiredOnlyWhileItIsInReach`, `aSiteThatIsCutOffDuringTheVoteIsNotRetiredAndFinalsGoOn`, and `FleetStandingCheckTest`.

## A new site was left out

An independent test of this fix cut off an added site just before its `since`, and retired it. It confirmed 720 records, and the finals counted 430. Only voters were asked to accept first, and a new site votes only once it is in service
and heard. Now every site is asked, and only voters count towards the quorum. A site that was added and never started must therefore be written off. Test: `SiteStandingTest.aNewSiteThatIsNoVoterYetIsRetiredOnlyWhileItIsInReach`.

The same test moved the `since` of a site that ran without ever having had a link: 450 confirmed, 100 counted. That is a [known issue](../../../docs/known-issues.md), since the hubs cannot tell such a site from one that is not yet built.

| option | why not |
| --- | --- |
| The site accepts a later `since` first | A site that has reported cannot be postponed, so none ever could. All finals would wait for a site whose opening is late |
| A new site saves nothing until it has heard a hub | A site is promised to save while it is cut off |
| The site books those records into its first window, as late ones | Their receipts name the time at which they are booked. They would count in windows that do not hold that time, and so be wrong twice |
| Those finals name the site as written off | So would the finals after every honest postponement, though a site is outside the windows before its `since` |

No rule can keep all that is promised. Take three histories. In the first the site is not yet built, and is postponed. In the second it runs cut off, and is not postponed. In the third it runs cut off, and is postponed.
The hubs cannot tell the third from the first, in which they must make finals without the site. The site cannot tell it from the second, in which it must give receipts. And a final never changes.
So one of the first two options is the price of a fix. We pay neither, since the site keeps the records. It now logs an error that says how to export them (`EarlyRecordsReporterTest`).

## Noting is not accepting

The fault with several sites came from using one act for two purposes. A site's acceptance told the site, but it also told any later ballot that the version might be decided.
Reading the code for this showed a second hole: a later ballot could overwrite what the site had accepted, and a third then find the retirement at other voters.

Now each retiring site gets the fence a second time, with the chosen version in it. It notes the earliest `until` that it has been shown, apart from its vote, until the fleet has a new version.
Only then is anybody asked to accept. The vote is plain Paxos again, and the list of abandoned ballots is gone.

| option | why not |
| --- | --- |
| One retirement in each version | A file's edit could be refused after a part of it was made |
| Mark the first acceptances as not binding | They would still overwrite, and be overwritten by, real ones |

**Cost.** A checkpoint has the noted times once format 9 is confirmed. Before that, a restart keeps only those of the last fence and the last acceptance.

**Tests.** `SiteStandingTest.aCutOffSiteIsNotRetiredIfTheOtherHubHasToEndTheVote` was expected to fail. It now kills the hub after the first request that shows the version, since that is no longer an `Accept`.
`FleetStandingCheckTest.aRetiringSitePutsOffLaterRecordsThroughARestartAlthoughItHasAcceptedAnotherVersionSince` has the second hole.

## A lead of the same test

A write-off that got 503 stayed noted after its site had returned, and a second outage could carry it out. It is now forgotten: `aWriteOffThatStayedNotedIsForgottenOnceItsSiteIsBack`.
