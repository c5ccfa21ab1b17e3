# A site's own answer hid an accepted loss

**How it showed.** After `accept-loss`, a site's `POST /v1/sql` gave 0 as final where it had given 100, without the `data_loss`
that the hub's answer had. The independent check of the operators' procedures found it.

**Cause and fix.** `SqlApi` did not pass on the fleet's marks. It now gives `data_loss` and `written_off`. That costs nothing.

**Test.** `SiteAnswersTest.itMarksAnAcceptedLossAndAWriteOffAndThenGivesNoMoreReceipts`.
