# Small messages in place of pulses

Area: the link.

**Problem.** An outside workload of the headline queries took 2.7% more bytes than release 0.3.0, in runs of two minutes.

Figures are for one site-minute of `skycube trial --sites 1 --queries 3 --minutes 4 --case s0:squeeze=1@180+60 --account`, in virtual time.

| | 0.3.0 | before | now |
| --- | ---: | ---: | ---: |
| frames, kB | 295.0 | 296.9 | 296.9 |
| `ChangesWanted` and `ChangesSent`, messages | 0 | 48 | 48 |
| pulses, messages | 85 | 69 | 34 |
| all messages | 197 | 229 | 196 |
| their TLS and lengths at 26 bytes each, kB | 5.1 | 6.0 | 5.1 |
| both ways, kB | 301 | 305 | 303 |

A trial explains 1.3%, in the fourth minute and in the first two alike. **The other half of the 2.7% was not found,** since that workload was not run again.

- **Frames** have the same cells. They cost 0.6% more, or 1.1% in the first two minutes. [Symbol streams](symbol-streams.md) are the likely cause, and they save a hub two fifths of its decoding, so they stay.
- **A site asks both hubs for their catalog's changes at every seal,** so that it knows its region. Each request and reply was a write of its own, which costs [38 bytes](link-transport.md) on a real link.

**Chosen.** After a session's first, those requests and replies go in place of the next pulse, and so does the hub's elapsed time. No format changes, and no link is silent for longer.
That saves 33 messages a minute, or about 1.3 kB on a real link, whatever the queries. A site learns up to 5.5 s later that its region holds for a sealed time.

Rarer pulses would save up to 3 kB, but the 4 s in which a site finds a dead hub rest on them.

## With 10,000 queries

`trial --queries 10000 --read 1000 --sites 1 --rate 20000 --minutes 3 --case s0:squeeze=1@120+60 --account` takes 366 kB in the third minute, before and after, with 695 messages for 722.
Frames are 315 kB of that, orders 28, TLS and lengths 18, and all other messages 5. Each of the 154 frames brings an `Ack` and a `Relayed`, so joining those is the next step, for about 1%.
Holding back [unread listings](unread-large-groups.md) changes no byte of this mix. At `--rate 50000` neither version ended within five minutes on three busy cores.
