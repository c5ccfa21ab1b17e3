# An edit lost a page, or sent it twice

Area: alerts.

**Found by** an independent test of alerts on real processes.

**How it showed.** Three scripts, each with one edit. `edit-restarts-for`: a row was in eight finals of 10 s under `for: 60s`, and never paged. `edit-of-column-order-pages-twice`: a page ended and came again.
`edit-loses-last-windows-page`: the final of the old definition's last window had a row that paged nobody.

**Cause.** `RuleVersions` made a new state for each definition, by the path that a restart takes. That doubts the last two windows, matched groups by their order of columns, and dropped the old definition's answers.

**Fix.** A query has one `RuleState`, which gets each answer with the rule of that window's own definition. Alerts are known by their labels. See [the decision](../../decisions/rules-through-edits.md).

**Cost.** A page whose labels the new definition cannot give ends with the first new window, where it ended at the first new answer.

**Tests.** `EditedRulesTest`, and the seeds of `RandomRulesTest`.
