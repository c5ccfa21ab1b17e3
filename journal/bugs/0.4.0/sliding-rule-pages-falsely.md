# A sliding rule paged for a blip

Area: alerts.

**Found by** an independent trial of a CDN's daily work.

**How it showed.** A burn rate over an hour, sliding by a minute, paged with 33 after 5 s of errors. The true rate was about 2.

**Cause.** Every open window was judged, and the youngest holds only seconds.

**Fix.** `AnswerInbox` keeps the newest answer of each younger window until the window before it has ended, and a timer then hands it to the rule. So the next window is judged at
the moment at which the last one ends, `for` runs on, and both hubs go by the cluster's time. `RuleState` is unchanged, and still depends only on the windows' verdicts.
A new sliding rule begins with the oldest window that has not ended, so the sites backfill it.

| option | verdict |
| --- | --- |
| Drop the answers of younger windows | A window without new records is not revised when its turn comes, so it would wait for its end |
| Judge only ended windows | A page would come up to a slide late, which breaks the 15 s |
| No backfill | A rule over a day would be blind for its first day, or be judged on a part of it |

A rule that release 0.3 added less than a window ago has no earlier windows. Its first one is its oldest, and is judged although it is not full.

**Cost.** Adding a sliding rule makes each site read one window's length of records. The hub still evaluates the younger windows, since they can be read.

**Tests.** `SlidingRuleTest`, `AlertingTest.aSlidingWindowIsJudgedOnceItIsTheOldestOpenOneAlthoughNoNewAnswerComes`, and the second set of rules in `AlertsUnderFaultsTest`.
