# Moving both hubs lost finals of windows that were older than the retention

**How it showed.** A query's `since` was older than `retention.finals`, and its first window had been read. A site was written off, and both hubs were
moved by the runbook. The final of 150 was then 100. The independent check of the operators' tools found it.

**Cause.** Such finals are kept from when the query was added, but an emptied hub asked only for the windows that it opens by itself.

**Fix.** It also asks the other hub in which older hours that has finals, and copies those. To ask for every window would not do: with `since: 0` they are
hundreds of millions.

**Cost.** Two more messages between the hubs, in version 16 of the link protocol.

**Test.** `KeptFinalsTest.hubsThatAreEmptiedInTurnKeepFinalsOfWindowsThatAreOlderThanTheRetention`.
