# A site's own answer hid an accepted loss

Area: clients and tests.

**How it showed.** After `accept-loss`, a site's `POST /v1/sql` gave 0 as final where it had given 100, without the `data_loss`
that the hub's answer had. The independent check of the operators' procedures found it.

**Cause and fix.** `SqlApi` did not pass on the fleet's mark. It now gives `data_loss`. That costs nothing.

At first it gave `written_off` too. But that means "without this site", and a site's own answer counts its records.

**Test.** `SiteAnswersTest.itMarksAnAcceptedLossAndGivesNoMoreReceiptsOnceItIsWrittenOff`.
