# A customer's streams held up rules over answers

Area: alerts.

**Found** by an independent test of tokens (`customer-holds-memory-for-open-windows`, `customer-holds-up-late-pages`). A hundred slow streams kept a rule from paging, and fifty slow questions made the operator's 503. One stream of a past hour kept a rule from a returning site's windows.

**Cause.** The memory for scans had no shares, and rules drew on the streams'. All followers' old windows had one unfair permit.

**Fix.** Memory, decoders, archiving and the places for old windows are each a `SharedCapacity`. Rules have their own memory and places, and are first in the queue for a process. A place that is given back passes to another owner if one waits.
Counting rules as an owner of their own was rejected: one token's rules and streams together would then hold all four processes.

**Cost.** Scans may hold a third more with several owners, and rules as much again. Up to four old windows are revised at once, where one was.

**Tests.** `ScanMemoryTest`, `SharedCapacityTest`.
