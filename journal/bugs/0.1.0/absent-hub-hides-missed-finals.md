# A hub that had been long away did not say that it lacked finals

Area: the hub.

**How it showed.** The independent check of the operators' tools saw it by reading, and the simulator showed it. A hub returned on its own disk, and
`copying_finals` was false at once. If a retired site had been stopped meanwhile, only the other hub had those finals, and the runbook let it be emptied.

**Cause.** Only a disk that might be old began a recovery. That could also end before the other hub's queries were known.

**Fix.** A hub that met the other while ten minutes behind that hub's newest final recovered too; [now it does at every meeting](absent-hub-removes-other.md). No recovery that has met the other hub ends before it has that hub's queries.

**Tried and lost.** To go by the hub's own time. With a clock a year ahead it asked for millions of windows, and `WrongClocksTest` timed out.

**Cost.** While a site is long away, each new connection between the hubs asks once for the windows that wait for it. If the other hub dies during that, its
removal needs `--lost`.

**Test.** `KeptFinalsTest.aHubThatWasLongAwaySaysThatItIsCopyingUntilItHasTheFinalsThatItMissed`.
