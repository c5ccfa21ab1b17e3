# A rule paged for good, though no final had its row

Area: alerts.

**How it showed.** In an independent test of alerts, a job failed 40 requests as each window began. The manual's ratio was true for 3 s of each window. The rule paged, and five clean finals did not end the page.

**Cause.** A clean window counted only if no newer window had ever had the row. The next window's first answer always came before that final.

**Fix.** [The wait is a run of windows](../../decisions/alert-runs.md), by their latest answers. A clean window ends all that came up to it, whatever follows. Without `for`, the next window's row raises the alert anew in the same step, so its page does not flap.

**Tests.** `RuleStateTest.aRowThatIsTrueOnlyAsEachWindowBeginsNeverOutlastsTheWait` and `aRowThatIsTrueOnlyAsEachWindowBeginsDoesNotKeepAPageFromEnding`.
