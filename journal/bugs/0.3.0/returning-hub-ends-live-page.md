# A returning hub ended a live page

Area: alerts.

**How it showed.** In an independent test of alerts, a rule with `for` was replaced while one hub was down. That hub came back, ended the old rule's page, and so ended the successor's, which has the same labels.

**Cause.** Only a firing successor took a page over. At the returning hub it was still pending.

**Fix.** A page that is resolved while the hub catches up is neither ended nor renewed as long as an alert with its labels is pending. Dropping the end unsent would leave the page for an hour if the other hub had died before sending its own.

**Cost.** In that last case the end comes up to one `for` later.

**Test.** `AlertOutboxTest.aReturningHubThatHasYetToWaitForARulesSuccessorDoesNotEndItsPage`.
