# Four wrong answers that had passed for limits

Area: the hub.

An independent check read the known issues, and found that most of those marked "no fix is known" had one. Each had been argued as a choice
between two wrong results, and in each a third choice was left out: to refuse, or to say so. No option here was measured. They were judged by cases.

## A stale site was not named

**How it showed.** On two full cores, answers were 82 s stale and did not name a site that had stayed connected to that hub.

**Cause.** The windows that a site had sealed when it came back from an outage are its backlog, and are exempt from the 15 s. The hub took any
frame that came while the site was 15 s late for such a return, so a late site exempted each window as it sealed it.

| option | verdict |
| --- | --- |
| No exemption at all | A site that is back and healthy would be named in hundreds of old windows. That changes a documented answer for no gain |
| An outage is 15 s without a frame | A leader that is starved of CPU sends pulses and no frames, which is the very case that was seen |
| **An outage is 15 s without a byte,** directly or relayed, while the hub listens | Chosen (`OutageTracker`). The exempt windows are fixed once, by the first frame that is built after the return |

A starved link is no longer an outage, so its site is named in the windows that it is late in. `lab/check` had required the opposite, and now passes over those windows.
The run that showed it was not reproduced. `StaleAnswersTest` has the mechanism: a stuck cube, and then an election.

## A resumed stream skipped finals

**How it showed.** Events had no `id`, so a browser that connected again after 27 s began at the newest final.

| the id is | verdict |
| --- | --- |
| a counter of events | It means nothing at the other hub, or after a restart |
| the event's own window | Windows become final out of order, and open ones are sent before older finals |
| the query's oldest unfinished window | An emptied hub passes windows whose finals it has yet to copy, and a reader in the middle of a replay is behind it |
| **the oldest window whose final this reader may lack** | Chosen. It is a `from`, so it needs no state at either hub |

`Subscription` moves that point only past finals that it has handed over, and windows that are given up or expired. `Mailbox` holds it back for
those that are not yet written. The price is that finals after a stuck window come again on each reconnection.

## A repeated DELETE

**How it showed.** DELETE with a lost reply, PUT of the same name, DELETE again: the newer query was gone, with its finals.

| option | verdict |
| --- | --- |
| Always require `id` | Deleting by name is documented, and nearly always safe |
| Require it for any name that was ever deleted | A job that replaces a query each night would break |
| Keep every tombstone for an hour | At ten changes a second that is 36,000 entries, and the catalog holds 20,000 |
| **Require it for an hour after the name's last deletion** | Chosen. Tombstones are in the catalog, so it holds at both hubs and across restarts. If the tombstone has been cleared away, the holder's count of earlier deletions and its own age stand in |

The hour runs by the sites' seals, so no one clock shortens it.

**What remains.** Two hubs that have no site in common each give one name to a query, and one DELETE by name goes to both. I designed a fix, in which a
hub that has not shared the query with the other must first hear from it or from every site. It was not built, because it trades one wrong deletion for another:
the first try then changes nothing, the hubs meet, the older query takes the name, and the repeat deletes that one. Today the first try deletes the right query and the repeat is 409.

## A restored site books behind a final

**How it showed** is in [restored-site-books-behind-final.md](../0.1.0/restored-site-books-behind-final.md), which weighed losing a record against counting it twice.

| option | verdict |
| --- | --- |
| Seal up to the present first | What producers send again counts twice |
| Save, and call the records `uncounted` | A note is no fix, and the site cannot know before a hub has spoken |
| Refuse for 45 s at most if no hub is in reach | It leaves the loss open in just the case that needs the rule |
| Refuse after every start without hints | A power cut would stop a cut-off site |
| Refuse until both hubs have checked | A site that was only moved would take nothing from its in-order producers while one hub is down |
| If the log went back, reject all that is older than the restart | That rejects the honest backlog of the time for which the site was down |
| **On known copies, refuse old records until one hub has checked. If the log went back, reject lines behind the lost seal** | Chosen (`CopyCheck`) |

The rule is part of the replicated state, so it holds at every node and through elections. The epoch says that the folders were copies, and the verdict is `FleetNews`.
A hub that follows the chain has passed the log. One that refuses it sends the last seal that it had heard, which it now stores with the site's position. A hub that knows the other
to have heard more says nothing, since its seal would be too early.

**What remains.** A snapshot, `accept-data-loss`, and a check by the one hub that was away while the lost history was written.

**Cost.** A site that is moved whole while it reaches no hub holds up every producer that has an old batch first in line.
