# Receipts of arrival, and a busy hub that keeps its links

Area: floods and overload.

**Problem.** A site learnt its link's rate from the hub's acknowledgements, which say that a frame is on disk. So the hub's turns, its disk and its lack of CPU all looked like a thin link.
[The last patch](../bugs/0.3.0/pauses-pass-for-a-thin-link.md) subtracted the waits that it could measure and guessed at the rest, with four exceptions. In the other direction, 26 of sixty real sites took a link of 2.5 MB/s for 5 to 861 MB/s.
And a hub took a turn of over 5 s for a pause, and dropped all its links, copies and open answers, which made its next turns longer.

## The design

| rule | where |
| --- | --- |
| The thread that reads a link confirms each frame and page, and says how long it has had it. The hub's own thread has no part in that | `ArrivalReceipts` |
| A receipt goes with the next write. It gets its own after 100 ms if 8 kB are owed, and else after 1 s | the same |
| A process notices when its readers stand still. What they read afterwards has a `Moment`, with an earliest and a latest time | `StandstillWatch` |
| The rate falls only if the link was slow by the earliest time. It rises only to what has crossed by the latest, counted from when the bytes ahead began to cross | `LinkCongestionController` |
| Under 250 kB/s, a rate that is in doubt doubles, until frames are large enough to tell | the same |
| The link's window no longer protects a slow hub, so the credit does: no frame is built once it is overdrawn by 100 kB | `FrameCredit` |
| A hub whose thread computes sends a pulse each second, for 45 s at most, and is not paused. One that waits, or is stopped, is paused as before | `BusyHubHeartbeat`, `Readiness` |
| Silence no longer tells a site that its hub is busy. It turns to the other hub when its own has kept a frame for 3 s, and three times as long as the other does | `FrameDelivery` |

The pause check guards two promises. A site that has gone must be named in `missing`: a frame now counts as heard when it arrived, not when the hub's thread came to it, and each read checks the age of each site's cut.
No answer may be old only because the hub was away: a stopped process and a stalled disk still go through the whole catch-up.

Receipts are a `Feature` of format 11. Until that is confirmed, acknowledgements stand in for them, a frame that was sent twice gives no sample, and a long turn gets one pulse.

## Options

None but the chosen one was built, so the others have no figures.

| option | why not |
| --- | --- |
| More exceptions for likely pauses | A hub cannot measure the time in which it does not run, and the guess made thin links queue for 2 s |
| A receipt only when the acknowledgement is late | Cheaper by 7 bytes a frame. But an acknowledgement cannot say which copy of a frame it is for, so the exceptions for relayed and repeated frames would have stayed |
| Timing a message from its first byte to its last, at the receiver | Small frames tell nothing, and a pause within a message still looks like a thin link |
| The kernel's own acknowledgements | Java does not show them, and a tunnel or proxy ends TCP early |
| Pulses for as long as the process runs | A hub with a stalled disk would seem alive to the other hub, which would wait for its replies |

**A wrong guess** was that `FrameCredit` alone already protects the hub. Each report may take 6 kB without credit, so hundreds of views would have queued there without limit.

## Cost

`bin/skycube trial --rate 20000`, before and after, with one seed and no violation. Bytes are in kB a site-minute.

| | up | down | the whole run, kB | freshness p99, s |
| --- | ---: | ---: | ---: | ---: |
| 2 sites, 3 queries | 128, 128 | 6, 6 | 509, 510 | 5.4, 5.4 |
| 2 sites, 40 queries | 134, 134 | 10, 11 | 544, 545 | 5.7, 5.7 |
| 2 sites, 400 queries | 158, 158 | 16, 16 | 657, 658 | 5.8, 5.8 |
| 1 site, 40 queries, a flood on a squeezed link | 250, 250 | 13, 13 | 2,031, 2,032 | 5.7, 5.7 |

Hubs are prompt in a trial. At a busy one, a receipt that goes alone costs a TLS record, a few times a second at most. Each process has one more thread, which wakes 20 times a second.
