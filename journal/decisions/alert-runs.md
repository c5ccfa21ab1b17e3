# An alert's wait is a run of windows

Area: the hub.

**The problem.** An alert kept the time of its first true answer, and the newest true window. Both depended on the order in which answers came, so [a late incident never paged](../bugs/0.3.0/late-windows-restart-for.md), and
[healthy traffic did](../bugs/0.3.0/for-outlasts-clean-windows.md). Writing the tests showed a third form: a burst before a site's outage and another after it paged at once, since nothing had yet proved the windows between them clean.

| option | verdict |
| --- | --- |
| Move `since` back for late windows, and forward for clean ones | Two more exceptions, and neither knows whether the windows between have been seen |
| A verdict for each group and window | Right, but a day's wait over windows of 5 s is 17,280 entries for each of 1,000 alerts |
| **Runs of neighbouring windows whose latest answers have the row** | Chosen: `TrueWindowRuns`. It is one entry while a row stays true |

## Decisions

- **A window in doubt does not count until it is sure,** but it does not restart the wait. Letting it count would page for a row that its final may lack.
- **A late window counts from its end.** Nobody knows when in the window its row became true. Counting from its start would let a burst in its last second outlast a wait of half a window.
  So a late incident needs up to one window more than a live one, if `for` is no multiple of the window.
- **A window that the rule has not seen breaks a run.** That would restart every wait at a hub's restart, since a stream begins at the newest final. Bridging the gap is a guess, and wrong when both hubs were down.
  `MissedFinalsFollower` replays those finals instead.
- **An alert that ends without having fired keeps its runs,** unseen, until a new alert needs the room. They are not stored, so the stored form is that of ace37b75.
- **A late page lasts a window, up to 35 s.** A backfill brings the next clean window within a second, and Alertmanager tells nobody of an alert that ends within its `group_wait`.

`AnswerOrderTest` shuffles 2,000 histories against a model of one line. The old code failed its second seed.
