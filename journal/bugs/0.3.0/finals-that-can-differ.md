# The known cases in which finals can differ, once more

Area: the hub.

An independent review proposed a fix for each known issue that said "no fix is known". All refuse or wait. One is now built.

## Mended: one of two sites is hidden with a removed hub

**Found** by a scripted test of the override. West and one of two sites ran on behind a partition, while east removed the one and wrote off the other. Both sides made finals, and they differed.

**Cause.** One of two voters was enough for a claim.

**Fix.** It is enough only while the hub hears the other hub, which then cannot be removing it. The review proposed both voters always. That would have stopped all finals of a cluster of two sites at any one outage.

**Cost.** With two sites, a hub that lacks both the other hub and one site makes no final, even of a query that leaves that site out.

**Test.** `HubRemovalTest.finalsAreTheSameIfAHiddenSiteOfTwoIsWrittenOff`, which was expected to fail.
`SnapshotOrPowerCutTest` had one hub make a final with one of two sites. Both sites now run until the snapshots are put back, and its assertions are as they were.

## Not built

In each case the hub hears just what it hears in a harmless state that takes fewer faults. So a fix must give up something there.

| case | the proposed fix | what it would break |
| --- | --- | --- |
| A quorum of the sites is hidden with a removed hub | Refuse that override | A cluster that has really lost a hub and most of its sites never makes a final again |
| Every site is written off | Refuse it, unless a site that stays records it | A cluster that has lost its only site can neither write it off nor add another, since adding takes that site's vote |
| Three sites, one back on a snapshot of its memory | Both others must witness, if only while the other hub is away | One hub and a quorum no longer make finals, as they are promised to |
| A loss through such a snapshot has no mark | Both hubs check each log before a final | No final while one hub is down, which is a single fault |
| An open answer by region falls after both hubs were emptied in a vote | Answer by region only once every voter has replied | With emptied hubs, an absent site is no longer reported as missing in those answers: they are 503 until it returns |
