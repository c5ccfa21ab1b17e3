# What an unexpected exception costs a hub

Area: the hub.

**Problem.** Any exception on the hub's thread stopped the hub, and a customer could cause one at both. Three such bugs were mended singly. Elsewhere it was the reverse: followers' threads and the makers of finals logged every exception at the level debug, and a future swallowed one that came halfway through a change of the catalog.

| option | verdict |
| --- | --- |
| Mend each parser | Done, but it leaves the next case |
| Catch around the whole turn | Goes on with a half-changed ledger |
| Have each caller say whether its call reads or writes | Three calls that looked like reads wrote, and a bad request can throw in a write's checks, before anything has changed |
| Confine callbacks and calls, and mark the write itself (chosen) | `FailureBoundary` |

A follower's callbacks, a call from another thread, a rule and one query's background work are confined. Each failure is logged once a minute by kind, and counted in `skycube_hub_failures_total`. A failing rule is `suspended` until it has judged an answer, and raises `SkycubeRuleFailing`.
The catalog's write keeps its failure, and the turn then throws it, even if a future has swallowed it. The ledger and the votes are written by the turn itself, outside any boundary. A failure of the disk on the hub's thread is never confined. The simulator fails on whatever is caught.

**Risk.** A read can open a window, and a failure there is survived, as one in a window's evaluation already was.
