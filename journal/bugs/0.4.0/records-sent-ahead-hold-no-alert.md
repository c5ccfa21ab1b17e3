# An alert ended although a missing site had records in its row

Area: alerts.

**Found by** seed 147 of `AlertsUnderFaultsTest`, in a run of 60 further seeds. It also fails without this release's other changes to alerts.

**How it showed.** A site had sent a record whose time lay ahead, and was then starved. The record counted in a later window's row, and the other sites alone resolved the alert.

**Cause.** A missing site held an alert only if it had been heard since the window began.

**Fix.** It holds it also unless the answer says that it has had no record for the window.

**Cost.** Answers do not say which rows a site has records in. So a missing site that had sent any record ahead holds all alerts that are true in that window, until it is back.

**Tests.** That seed, and `RuleStateTest.aSiteThatSentRecordsAheadOfTheirWindowHoldsTheAlertAlthoughItWasNotHeardSince`.
