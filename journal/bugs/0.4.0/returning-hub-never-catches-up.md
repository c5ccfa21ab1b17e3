# A hub that was away for five minutes never caught up

Area: the hub.

**Found by** an independent test of overload, with `returning-hub-never-catches-up`.

**How it showed.** Under 4,000 small queries by 5 s, a hub that had been down for five minutes held 330,000 open windows. It finished fewer than began, and a cheap query was stale or 503 there for as long as it was watched.

**Cause.** A start opened each query's last ten minutes at once, and the end of a pause opened all that had been missed. A turn's cost grows with the open windows, while what it finishes is capped. The status walked them all each second too.

**Fix.** A window that ended over 15 s ago and is not yet open takes its turn in the backlog, which has 4,096 places. That holds after a start, a pause and a long turn alike. A read still opens its window at once.
While the other hub's finals are being copied, only followed plans open such windows, since a copy costs far less.
Beyond 4,096 open windows, the status walks them at 8,000 a second at most, however often it is read. Running counts would have needed a hook in every change of a window's asks.

| `returning-hub-never-catches-up`, one run each on three cores | good reads, by half minutes | windows owed, at most |
| --- | --- | ---: |
| as found | none | 141,406 |
| missed windows take turns. Tests at the lowest priority shared the cores | 17, 7, 37, 70, 17, 0, 0, 0% | 3,590 |
| and they wait for the copies | 50, 93, 87%, and passed | 0 |

It has not run with 30 minutes away.

**Cost.** With 20,000 open windows, `windows_owed` and the forecast of a backlog can be 2 s old. A stream gets the missed windows that are not final 64 at a time, newest first.

**What remains.** Windows that were opened in time stay open until they are final or parked. So a hub that cannot keep up with its live windows still gathers them.

**Test.** `MissedWindowsTakeTurnsTest` charges each turn for its open windows, after a stop and after a pause.
