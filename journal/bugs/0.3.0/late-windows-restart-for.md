# An incident never paged if its site was cut off

Area: alerts.

**How it showed.** In an independent test of alerts, requests failed for 90 s at a site that was cut off, or while both hubs were down. Nine finals in a row had the row, `for` was 45 s, and no page came.

**Cause.** The wait began with the first true answer to arrive, which after a return is the newest window. Older windows never moved it back, and were ignored once a clean window had ended the pending alert.

**Fix.** [The wait is a run of windows](../../decisions/alert-runs.md).

**Tests.** `AnswerOrderTest`, `RuleStateTest.theWaitDoesNotRunThroughWindowsThatAMissingSiteHasYetToFill`, `AlertOutboxTest.aPageForAWindowThatCameLateLastsLongEnoughToBePassedOn`.
