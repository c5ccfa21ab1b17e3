# A hub on an emptied disk revived resolved alerts

**How it showed.** In `lab/check`'s scenario `features`, seed 81401, an emptied hub paged again for two alerts that had ended a minute before, and held them while an unrelated site was cut off.

**Cause,** by reading and from the logs' times; the run was not repeated. The hub copied two finals, newest first. The older had the rows, and the newer had resolved them.
An older window raises nothing if the other hub is known to have been there for it. But that knowledge was read once a second, and the finals can come within a second of the hubs' meeting.
It is also lacking whenever the other hub has restarted since.

| option | verdict |
| --- | --- |
| Never raise from a window older than the newest final | What became true while both hubs were down would not be paged for |
| Take a rule without stored state for one on a lost disk | A rule that has never had an alert stores nothing |
| Store since when the disk has been in use, and count earlier windows as missed | Built, and taken back. Seed 20 of `AlertsUnderFaultsTest` empties both hubs at once, and a row of two finals was then never paged for. A lost page is worse than a repeated one |
| **Read the other hub's word when an answer is judged** | Chosen. That word is sent before any final of the session |

**Not closed.** If the other hub has restarted since it resolved the alert, its word is too late. It would have to say since when its disk has judged the rules, too.

**Test.** `AlertingTest`.
