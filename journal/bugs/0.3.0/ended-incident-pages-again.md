# An incident that was over paged again

Area: alerts.

**Found** by an independent test of alerts. One hub paged for an incident and ended the page. The other then sent it again, in three ways.

| the other hub | cause | fix | test |
| --- | --- | --- | --- |
| was paused while the alert was pending | Only a restart made an alert wait for a new window. And old frames were judged before the hubs had greeted each other. [The rewrite of the waits](../../decisions/alert-runs.md) brought this in | Every return counts as a restart does. The rules wait for that greeting, for 5 s at most | `AlertingTest.aHubThatWasPausedWhileAnAlertWasPendingRevivesNothing` |
| came back second, after both were down | It trusted the first only for windows that the first had been up for | A hub that has been back for 10 s has paged for what it found | `AlertingTest.anEmptiedHubRevivesNothingIfBothWereDownAndTheOtherCameBackWellBeforeIt` |
| had just been cut off | It renewed its pages until a site counted as out of reach, which takes 15 s | Renewals wait from 2 s of silence until then | `AlertOutboxTest.itRenewsNothingBeforeItKnowsThatItIsCutOff` |

**Cost.** A hub that comes back from a pause or a cut while the other is down pages 5 s later. A renewal can wait for the next frame.
