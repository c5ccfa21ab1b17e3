# A site's refreshes waited at a slow hub behind its flood's tail

**How it showed.** It was [a known issue](flood-delays-refreshes.md#what-remains), found by reading. With ten flooded light sites, and both hubs on the same four cores
as they, frames of 50 bytes waited up to 9 s at a hub.

**Cause.** A hub takes a chain's frames in order. The pace that it grants for tails is fixed, and `LinkBudget` leaves the wait at the hub out of its
samples, as it must. So a site kept as much at a slow hub as its link can have in flight, about a megabyte, and each refresh waited for all of that.

**Fix.** Acknowledgements already say how long a frame waited. Once that is over 2 s, `HubWindow` limits what is unacknowledged to what the hub worked off in 2 s, and to no
less than 50 kB. Tails wait for room in that window. Refreshes do not, but a round of them is cut down to it, the costliest first. The window grows again with each frame
that waits less. A hub that is passed over does not count, nor does one that is too slow for 50 kB while the other is prompt, or that acknowledges nothing of what is relayed.

Two flooded sites of 30,000 records a second under 400 queries, with both hubs and three busy loops on one core. One run each, on a machine that others used too:

| | freshness p99, max | late answers | longest wait at a hub |
| --- | ---: | ---: | ---: |
| before | 14.9, 21.6 s | 1,435 | 10.6 s or more |
| after | 11.8, **15.7 s** | 42 | 6.3 s |

So that run still fails. Top lists were 18% wide at p99 in both.

**Tried, and not kept.** Beginning each chain with the smallest window. It would cost every new leader some round trips, and a hub that decodes 10 kB a second is late all the same.

**Cost.** Nothing changes until a frame has waited 2 s. From then on a flood's tails and finals come at the pace of the slower hub. If every hub keeps each frame for over 2 s
whatever its size, as on very slow disks, a site sends only about 50 kB in each such wait. No format changes.

**Left.** The first frames of a flood, up to a megabyte, leave before any wait is known. And 50 kB are too many for a hub that decodes under about 20 kB a second for each site.

**Tests.** `BusyHubsTest.everyQueryStaysFresh…` and `HubWindowTest`. `BusyHubsTest.aCountDoesNotWait…`, with hubs that decode 10 kB a second, is still expected to fail. Its listing now
has a sum in place of a count. With the count it could never have passed: it then owed every name of the flood within 15 s, and those take 96 s to decode.
