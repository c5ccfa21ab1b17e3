# A deleted query came back

Area: the hub.

**Found** by the simulator (seed 3000394), and on real processes by an independent test of the hubs.

**How it showed.** A DELETE got 204 with the other hub down and one site in reach. The hub lost its disk while that site was away. Both hubs had the query again, and kept it once the site was written off.

**Cause.** One site confirmed a deletion.

| option | verdict |
| --- | --- |
| Keep one site, and have a hub that may have missed a deletion refuse the queries in doubt | That is every query, after any reboot with any site away. And after a write-off no node that remains has heard of the deletion |
| Have an emptied hub wait for the absent site only if no site in reach heard its former process to the end | A site cannot tell a hub's death from a cut, so that is after every real loss of a disk |
| Two sites, but one in a cluster of two | Both independent scripts would pass unchanged, but the bug would stay in every cluster of two sites |
| A quorum of the sites | 31 of 60 is far more than one lost disk and one absent site call for |
| **The other hub, or else two sites** | Chosen |

**Cost.** With the other hub out of reach and only one of several sites in reach, a DELETE is 503. It still takes effect at that hub and that site, and spreads when the links return.
In a cluster of one hub and two sites, one absent site is enough for that.

An outside script, `put-after-delete` with `APART=1`, waited for a 204 in just that state, with one hub and one of two sites. No fix can give it one. Its replacement has three sites, of which east reaches two and west the third,
so the DELETE is still acknowledged where west cannot hear of it:

```diff
-    cluster = Cluster(project, sites=2)
+    cluster = Cluster(project, sites=3)
-            rounds["hubs-apart"] = [*between, wires["s0", "west"], wires["s1", "east"]]
+            rounds["hubs-apart"] = [*between, wires["s0", "west"], wires["s2", "west"], wires["s1", "east"]]
```

**What remains.** A new query still takes one site, as promised, and is lost if that site and the hub's disk both are.

**Test.** `CatalogChangesTest.withoutTheOtherHubADeletionTakesTwoSitesAndThenOutlastsOneOfThemAndTheHubsDisk`.
