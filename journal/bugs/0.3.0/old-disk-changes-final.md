# A hub on its old folder changed a final

Area: the hub.

**Found** by an independent test of the hubs.

**How it showed.** A query was deleted, and both hubs were emptied in turn. A site was written off from an earlier time, and the same SQL was added again with `since`. Both hubs gave a final without the site.
West then started on its old folder, and gave the deleted query's final, with the site.

**Cause.** Finals are stored by plan, so a new query inherits a deleted one's. But only live queries' finals are copied to an emptied hub, so the new query had made its own.

**Fix.** A query that is new to a folder, and older than that hub's last start on a doubtful disk, inherits no final of a window that a write-off or a loss has changed. The hub deletes those, and copies the other hub's.
It keeps those that a query which it knew still has: that one has lived all along, so its windows cannot have been made anew. Other windows are equal however often they are made.

| option | verdict |
| --- | --- |
| Copy deleted queries' finals too | Both hubs can be emptied at once |
| Compare all finals when the hubs meet | It needs a new message, and finds the difference only after it may have been shown |

**Cost.** After a plain reboot during which such a query was added, those finals are copied once more.

**A second case.** A hub can hear of the query from a site that has not heard of the write-off. The simulator then showed the old final again. So such a query's inherited finals are now 503 until the hub has heard the other hub,
or is sure of the fleet. Each write-off or loss that it learns of meanwhile deletes those that it has changed. From format 9 on, that state outlasts a restart.
To inherit nothing would be simpler, but would delete the only copy if the other hub had been lost.

**Test.** `InheritedFinalsTest`.
