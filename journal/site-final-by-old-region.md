# A site's own final changed with its region

**How it showed.** A site's region was changed while it was cut off. Its own `POST /v1/sql` gave a final answer by the old
region, and another final once its link was back. The independent check of the sites' views found it. By reading, an `until` that
was set meanwhile did the same.

**Cause.** The node called every sealed span final, although the answer also depended on the fleet.

**Fix.** While a hub says that the site has its whole catalog, the leader notes in the log that the regions are known through the
sealed time (`FleetNews`). An answer that uses `region` is final only if its span starts by then. A site's answer no longer
depends on `since` and `until` at all: it is about the site's own records.

**Cost.** One small log entry every 5 s. While a site is cut off, or hears only a hub that lacks both the other hub and a site,
such an answer is exact and complete but not final.

**Test.** `SiteAnswersTest.anAnswerByRegionIsNotFinalWhileTheHubsCouldHaveMovedTheSite`.
