# Queries that release 0.2 has cut

**The problem.** A standing query is stored with its cut, so no fix to the cutter reached the queries that exist at an upgrade.

| option | verdict |
| --- | --- |
| Cut each one again, and use that | The two hubs would make different finals while they run different releases. After the upgrade, finals would change, or be lost if the parts differ and the records have expired |
| Switch to the new cut from a window that the hubs agree on | Right, but the catalog has no entry with two cuts. Not built |
| **Decide only afresh whether a rule is an upper limit** | Chosen. No answer depends on it, and it was behind the false and the lost pages |

A rule's labels stay too, since new ones would page again for each alert that fires.

**Cost.** A hub cuts each such rule once after it starts.

**Test.** `CutsOfTheLastReleaseTest`, which also shows what remains.
