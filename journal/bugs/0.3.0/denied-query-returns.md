# A query came back after its DELETE had got 404

Area: the hub.

**Found** by the simulator (seed 200029), once [a DELETE by name](delete-by-name.md) could be refused at a hub that is cut off.

**How it showed.** A query was only on west and one site, behind a partition. East removed the one and wrote off the other, and then told a DELETE that there was no such query. West was added again, and brought it back.

**Cause.** What only a written-off site has is given up, but a removed hub's catalog was taken whole.

| option | verdict |
| --- | --- |
| Give up what only a removed hub has | It loses acknowledged queries that nobody has deleted |
| Put a mark for the name in the catalog | The last release would take it for a deletion, and rename the query |
| **Note the 404 at the hub that gave it, and delete such a query if it arrives** | Chosen |

The note is kept only while the fleet has a removed hub, and covers only queries from before the last loss of a hub or its disk. It is lost with that hub's disk.

**Test.** `QueryNamesTest.aHubThatIsAddedAgainBringsBackItsQueriesButNoneThatWasCalledUnknown`.
