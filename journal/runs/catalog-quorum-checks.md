# Checks of the catalog's quorum

Area: the hub.

These check [the design](../decisions/catalog-quorum.md) at c0a1d821, against 0.3.0. Each figure is one run on four cores that other work shared, so all are rough.

| | 0.3.0 | with the quorum |
| --- | ---: | ---: |
| 10,000 queries at six light sites (`bench --light`) | 25.8 s | 26.5 s |
| 10,000 queries at three real sites (`query apply`), from the first addition to the last | 32.0 s | 28.8 s |
| that whole command, which first checks each file | 65 s | 60 s |
| a `PUT` after another, median | 168 ms | 395 ms |
| the same with 10,000 queries in place | 115 ms | 575 ms |
| a `DELETE` after another, median | 136 ms | 526 ms |

The real sites had round trips of 30, 100 and 300 ms, and the hubs of 100 ms. 0.3.0 had 128 requests under way, and the new build 512: the wait of each has grown, and only that makes up for it.
Beyond its two round trips, a `PUT` probably waits for a site's polls, and for the pause after which a site compiles new queries. Waking a site's loop at each commit was not tried.

- 400 new seeds with an operator, 7710001 to 7710400, broke no promise under the stricter judge.
- In the simulator, a write-off among 300 sites took 1 s under ten changes a second. That run was stopped before its finals, which were seen only with seven sites.
- With the exchange before a vote, the empty claim, the relayed exchange, the dropping at a removed hub and the refusal of a written-off site switched off together, the tests of each failed.
  Two of them passed at first, because the deletion that they meant to interrupt had already left the hub. They now check that it has not.
- No real node of 0.3.0 was run beside these. One simulated test has a fleet of its format.

## Outside scripts

Six scripts on the catalog passed unchanged. Five expected an acknowledgement without a quorum, and passed with these changes:

```diff
# large-catalog
-    with Cluster(project) as cluster:
+    with Cluster(project, sites=3) as cluster:
# lookup-change-is-undone
-        reach("s2")
+        reach("s1", "s2")
# lookup-cleared-under-query
-        reach("s2")
+        reach("s1", "s2")
# twin-query
-import time
+import threading, time
+from fleetops import FarWire, hubs_meet
+    FarWire.delay = 0.6
+    for hub, other in zip(cluster.topology["hubs"], reversed(cluster.topology["hubs"])):
+        wires[hub["name"], other["name"]] = FarWire(other["link"])
+        hub["via"][other["name"]] = wires[hub["name"], other["name"]].address
-        for pair in (("east", "west"), ("s0", "west"), ("s1", "east")):
-            wires[pair].cut()
-        for hub, sql in (("east", older), ("west", younger)):
-            assert cluster.call(hub, "PUT", "/v1/queries/q", {"sql": sql})[0] == 201
+        hubs_meet(cluster)
+        first = threading.Thread(target=cluster.call, args=("east", "PUT", "/v1/queries/q", {"sql": older}))
+        cluster.call("east", "POST", "/v1/explain", {"sql": older})
+        cluster.call("west", "POST", "/v1/explain", {"sql": younger})
+        first.start()
+        time.sleep(0.3)
+        assert cluster.call("west", "PUT", "/v1/queries/q", {"sql": younger})[0] == 201
+        first.join()
# put-after-delete
-    until("the DELETE is confirmed", lambda: cluster.call("east", "DELETE", f"/v1/queries/{name}?id={first['id']}")[0] == 204, 40)
+    def delete():
+        return cluster.call("east", "DELETE", f"/v1/queries/{name}?id={first['id']}")[0]
+    if name == "hubs-apart":
+        if (status := delete()) != 503:
+            raise Failure(f"a hub with one site of two, and without the other hub, answered the DELETE with {status}")
+        for wire in cuts:
+            wire.heal()
+    until("the DELETE is confirmed", lambda: delete() == 204, 40)
+    for wire in cuts:
+        wire.cut()
```
