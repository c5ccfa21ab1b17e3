# A hub on an emptied disk revived resolved alerts

Area: the hub.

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

## The real cause

The same seed failed again with that fix. This time we read the record of what the emptied hub showed, and not only the logs. It copied fourteen finals, newest first, with ends from second 156 back to 26.
The other hub had restarted at second 118, *before* the alerts ended, so we had ruled its restart out. But the alerts had been true since second 46. For the windows up to second 116 its word "present since 118" proved
nothing, so they counted as windows that nobody had seen, and paged at once. The final that resolves them had been judged a moment earlier, and no later window was complete while two sites were cut off.
No lost disk is needed: a hub that is merely away while the other restarts does the same.

| option | verdict |
| --- | --- |
| Each hub stores up to when it has judged, and tells the other | After two restarts in turn, each hub would leave to the other a window that a cut-off site completes late. That page is lost |
| The hub that has been back for longer pages for all old windows | An emptied hub that is back before the other pages again |
| Tell that time for each rule, by its finals | It is right, but needs a write for each rule and window, and says only which finals the other hub has |
| **The hub that makes a final judges it. A copied final counts as one that the other hub was there for** | Chosen. It needs no message and nothing on disk |

A copied final is still judged. The newest raises a pending alert, which fires if a new window bears it out or cannot resolve it. Copies of windows since the hub's return page as before.

## What no hub can know

- A hub with an empty disk makes a final from the sites' records while the other hub is away, or empty too. Take two histories: in one the other hub paged for that window and then went down,
  and in the other it went down before the window began. The sites hold the same records in both, and Alertmanager forgets ended pages. So the hub acts alike in both, and must page in the second.
- A hub shows a final, and is lost for good in the moment before its page is out. The other hub was away for that window and the next, and has just copied the final. It hears the same as if the page had gone out.
  It pages if the row is still true or unresolved, and not if it is over.

**Tests.** `EndedAlertsTest` has three histories in the simulator, which all failed before. `AlertingTest`.
