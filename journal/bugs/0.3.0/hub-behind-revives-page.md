# A hub that was behind revived a page

Area: clients and tests.

**Found by** an independent test of alerts.

**How it showed.** A hub that came back from a stop of 25 s revived, for up to 22 s, pages that the other had just ended. Pages flapped in a backfill.
A hub that heard neither the alert's site nor the other hub revived its page every 20 minutes.

**Cause.** Alertmanager believes whichever hub spoke last, and a hub renewed and ended pages by its own answers alone.

**Fix.** Before a hub repeats a page whose deciding window has ended, or sends a late end, it reads what the Alertmanager holds.
A page that it has delivered and that is gone was ended by the other hub, unless it has lapsed or the Alertmanager has restarted. `/api/v2/status` tells of a restart.
A hub that hears everybody yields for 15 s, and one that is cut off yields until the row is true again.

The first version had two gaps. A request could get through just after a list had failed, so a cut-off hub now puts those pages off.
And a restart made the hub forget what it had delivered, so from format 9 on it stores that (`PageDelivery`).

| option | verdict |
| --- | --- |
| Never renew while cut off | Silence would end a page after an hour |
| Take any restored page for a delivered one | A hub that died between storing and sending would never page |

**Cost.** Two GETs before some renewals. Slow lists get a fifth of the sender's time at most, since new pages wait behind them. A rule's pages are stored again every two minutes.

**Test.** `TwoOutboxesTest`.

## What remains

Alertmanager keeps no record of an end. If it restarts before the cut-off hub has seen the page gone, that hub sees just what it would if the other hub were dead and the page forgotten.
It sends the page, since silence must not end one. Deliveries are stored by an Alertmanager's place in the topology, so one that takes another's place while the hub is cut off gets its held pages only afterwards.
