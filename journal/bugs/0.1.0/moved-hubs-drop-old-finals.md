# Moving a hub lost finals of windows that were older than the retention

Area: the hub.

**How it showed.** A query's `since` was older than `retention.finals`, and its first window had been read. A site was written off, and both hubs were
moved by the runbook. The final of 150 was then 100. If it had been read at one hub only, moving that one was enough. The independent check of the
operators' tools found it.

**Cause.** Such finals are kept from when the query was added, but a hub made and copied only the windows that it opens by itself.

**Fix.** The hubs tell each other in which hours they hold such finals, and each copies what it lacks. To ask for every window would not do: with `since: 0` they are
hundreds of millions. Our first fix asked for the hours only after a lost disk, which left a final that one hub had made on one disk.

**Cost.** One more message between the hubs, in version 16 of the link protocol.

**Tests.** `KeptFinalsTest.hubsThatAreEmptiedInTurnKeepFinalsOfWindowsThatAreOlderThanTheRetention` and `suchAFinalReachesTheHubAtWhichNobodyHasReadIt`.
