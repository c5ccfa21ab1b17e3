# Two slips with sliding rules

Area: alerts.

An independent test of alerts found both in [the runs of windows](../../decisions/alert-runs.md), which had been tested only with tumbling windows.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A restarted hub paged for a row that had been true for 6 s, with `for: 20s` | only the last window of a stored run was in doubt, but six had been open | all that may have been open are, and their finals are replayed | `RuleStateTest.afterARestartTheWaitCountsNoSlidingWindowThatWasStillOpen` |
| A late page ended before Alertmanager had told anybody | it lasted a slide | it lasts a window | `AlertingTest.aLatePageOfASlidingRuleLastsAWindowAndNotASlide` |

**Cost.** A restart replays the finals of one more window's length.
