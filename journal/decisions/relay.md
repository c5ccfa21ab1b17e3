# The relay: each fact crosses a thin link once

Area: the link.

## The problem

Both hubs must answer every query. A site can send each frame to both, or to one that passes it on. Sending to both is
simpler, and the hubs need not trust or even reach each other. But the site's link is the thin one, and its bytes are the
number that we are judged by.

Both are in the product, since sending to both is what `Delivery` falls back on when the relay is cut or lags. The design
`both_hubs` of `skycube trial` is that fallback, held for a whole run by cutting the hubs' link.

## Figures

Six sites at 200,000 records/s, the three headline queries, virtual time, no wrong answer. kB are for each site and minute.

```
bin/skycube trial --sites 6 --designs built,both_hubs
```

| | site's link: up, down | between the hubs | freshness p50, p99, max | final after |
| --- | ---: | ---: | ---: | ---: |
| relay | 295, 4 | 296 | 3.3, 5.6, 5.9 s | 7.1 s |
| to both hubs | 589, 4 | 0 | 3.3, 5.7, 5.9 s | 7.2 s |

The relay halves the site's bytes and moves that half to the hubs' link, at no cost in freshness: its hop is at most 60 ms
here, against a refresh of 5 s. It forwards the coded bytes as they are, so the hub codes nothing, and both hubs read one
chain. That is also why a change of route is cheap: it costs the frames in flight, and not a new dictionary.

At 60 sites the relay carries 18 MB a minute, half of it each way, which is 1.2 Mbit/s.

## When the relay is the thin link

Two of three sites are flooded, both homed at east, and the hubs' link is cut to a tenth, 250 kB/s. The relay would need
half as much again as it has.

```
bin/skycube trial --sites 3 --minutes 1 --case 's0,s2:flood@10+50 hubs:squeeze@10+50'
```

| site's link, up | between the hubs | freshness p99, max, at both hubs | longest queue on any connection: mean, max |
| ---: | ---: | ---: | ---: |
| 14,437 | 1,741 | 7.5, 8.6 s | 302, 1,649 kB |

`Peer` drops what does not fit instead of queueing it, and tells its sites, which then send to both hubs. The queue did not
grow: its peak was at the start, and it emptied between reports. Both hubs kept
the 15 s, and the top 100 stayed complete. `TrialTest` holds a small version of this.

What it costs: the fallback is all or nothing. The flooded sites paid about twice, while the hubs' link carried only a
third of what it could have. Relaying some sites and not others would save that, in a state that takes two faults at once.
It was not built.

## What the relay costs elsewhere

A hub that dies takes the other's feed with it until its sites notice: freshness at worst 8.6 s instead of 5.9 s
([scaling.md](scaling.md)).
