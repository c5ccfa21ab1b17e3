# A site that no hub had followed promised too much

Area: ingest and the site's log.

**Found** by independent tests of restores and of the operator's procedures, and listed as two known issues in 0.3.0.

Both faults have one cause. A site that has never heard a hub cannot tell whether it is new, or whether the hubs still expect it.

## Its own answers were final over a lost log

A site that had lost all three folders and reached no hub gave a count as `final`, without the lost records, if the span reached into its new log.
[Only spans that ended before the log began were spared](../0.3.0/refused-site-hides-loss.md#what-remains).

**Fix.** Until a hub has followed or refused the log, no span is final that starts before the log's creation plus ten minutes. The lost log may have held records that lay that far ahead.

| other way | why not |
| --- | --- |
| No final at all until a hub is heard | A span that starts later cannot have lost anything |
| Ask the operator whether the site is new | After a slip the answer would be wrong again |

**Cost.** A new site that has reached no hub has no final for its first ten minutes, nor for an hour or day that includes them. Its exports of that time say `possible`.

A first try failed two simulator tests, since only real nodes noted that a hub was heard. That code now lies in `Uplink.checksOfLog`, which both call.
So simulated sites also ask the hubs for changes at every seal, as real ones do.

## It confirmed records that no final counted

The hubs may move the `since` of a site that has never reported. One that ran meanwhile without a link confirmed 450 records, and the finals counted 100.
[The earlier entry](../0.3.0/retired-while-cut-off.md#a-new-site-was-left-out) shows that one promise has to give way, and chose none.

**Fix.** A site with a `since` answers batches with 503 until a hub has followed its log. From then on that hub objects to a later `since`, and a hub takes no frames of a site whose postponement is undecided.

**Cost.** Such a site needs a hub once before its first receipt, and once more after it has lost all three folders. A site without a `since` is unaffected.

At first the site went on sealing while it refused. The simulator's operators then showed punctual records booked late, in 15 cases. So it now holds its seals after the first, as a site with full disks does.
A site that is started only after its `since` therefore has its first finals up to 25 s later.

### The site's own file may lack the `since`

An independent test on real processes started such a site behind a cut link. It took itself for a founding site, and confirmed 4,830 records from before its `since`.
No final counted them or had a mark, and only the site's log said so. A site beside it, whose file had the `since`, confirmed none.

**Fix.** `init` writes the line `added site` into the credentials of a site that has a `since`, or that gets its first certificates later than the hubs. A node cannot run without that file,
so it knows what its topology may leave out. The line counts only until the site has heard of the fleet.

| other way | why not |
| --- | --- |
| Every site waits for a hub | A founding site must save while it is cut off |
| The hubs move the `since` back when they hear of such records | Those windows are final by then |
| An extension of the certificate | No peer needs to check it, and a line of text is skipped by every PEM reader |

**Cost.** A founding site that was put into the topology after a first `init` also needs a hub once. Certificates that 0.3.0 issued lack the line.

**Tests.** `GrowingFleetTest.aNewSiteWhoseFileLacksItsSinceGivesNoReceiptWhileItIsCutOff`, `OwnAnswersAfterLossTest`, `FleetStandingCheckTest` and `SiteStandingTest.aNewSiteConfirmsNoRecordWhileItsSinceCanStillBeMovedLater`.
The last replaces a test that expected the hubs to keep the old `since`, which they cannot know to do.
