# A rule paged falsely after its source gained an upper limit

Area: alerts.

**Found by** reading how a rule over answers is cut.

**How it showed.** A source was edited from `HAVING n > 1000` to `n < 300`. A rule over it then paged at the start of each window.

**Cause.** Whether a source has an upper limit was decided once, when the rule was cut.

**Fix.** A rule waits for complete windows while a query upstream has a later definition with an upper limit.

**Cost.** A look at its sources' definitions for each answer.

**Tests.** `EditedRulesTest.aRuleWaitsForCompleteWindowsOnceItsSourceHasGainedAnUpperLimit`.
