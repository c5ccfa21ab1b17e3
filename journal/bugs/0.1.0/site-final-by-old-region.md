# A site's own final changed with its region

Area: clients and tests.

**How it showed.** A site's region was changed while it was cut off. Its own `POST /v1/sql` gave a final answer by the old
region, and another final once its link was back. The independent check of the sites' views found it. By reading, an `until` that
was set meanwhile did the same.

**Cause.** The node called every sealed span final, although the answer also depended on the fleet.

**Fix.** After each seal the leader asks the hubs for their latest changes. Once a hub that has the whole catalog has replied, it notes in
the log that the regions are known through that seal (`FleetNews`). An answer that uses `region` is final only if its span starts by then. A site's answer no longer
depends on `since` and `until` at all: it is about the site's own records.

**A first attempt** took it as proof that a hub was heard. The attempt to break it found two ways round: a hub that does not know whether
the other has adopted its proposal, and a paused site that wakes to old messages.

**Cost.** One small log entry, and one small message to each hub, every 5 s. While a site is cut off, or hears only a hub that lacks both the other hub and a site,
such an answer is exact and complete but not final.

**Tests.** `RegionChangesTest.aHubThatIsInDoubtDoesNotTellASiteThatItHasTheWholeCatalog`, `HubLineTest`, and
`SiteAnswersTest.anAnswerByRegionIsNotFinalWhileTheHubsCouldHaveMovedTheSite`.

**A lead, settled.** Two records of clients' requests had such answers without `final` at a site that heard a hub. In both, the hubs were apart and another site was cut off, which is the cost named above. The manual had left that out.
