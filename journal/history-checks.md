# Two checks of the recorded histories

An outside harness records what clients see under faults. Two of its checks are older than the vote: `final-means` objects to every exact and complete answer without `final`, and `saved-at-last` to a written-off site's 503.

The copy below excuses a missing mark while a case of [the manual](../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final) holds, and for 15 s after. **An independent review did not approve it,** so it has replaced nothing yet.

| it is | because |
| --- | --- |
| too lax | `written_off` excuses without a time limit, as before. An excuse covers all of a hub's windows. A refused write-off counts as a change. A thin link or one follower's fault puts a site out of reach. Any one "written off" 503 excuses a batch |
| too strict | It lacks the case of a site's own answer by `region`, and reboots of two nodes |

In `storm` (seeds 9102 and 7701), the 27 answers of hubs that it did not excuse were all final within 4 s. A stall within excused time would not have shown.

```diff
--- check.py
+++ check.py
@@ -1,6 +1,6 @@
 """Holds a recorded history against the promises. The truth comes only from what the producers sent, and from their receipts."""
 import collections, gc, json, multiprocessing, os, re, signal, time
-import model
+import marks, model
 from common import *
 
 FOREVER = 1 << 62
@@ -55,6 +55,7 @@
         kept = self.run["settings"].get("retention", {})
         self.retention, self.finals_kept = (int(kept.get(what, "86400s")[:-1]) * 1000 for what in ("records", "finals"))
         self.lateness = int(self.run["settings"].get("lateness", "2s")[:-1]) * 1000
+        self.may_lack_mark = marks.excused_seconds(self)
 
     def load(self, name):
         loaded = list(events(self.folder / f"{name}.jsonl.gz"))
@@ -148,7 +149,8 @@
         for event in h.sent[site]:
             batch, t = receipts.get((event.get("producer"), event.get("sequence"))), event["t"]
             if event["k"] == "send":
-                v.test("saved-at-last", batch, t, f"{event['producer']} #{event['sequence']} never got a receipt")
+                refusals = [] if batch else [e for e in h.sent[site] if e["k"] == "refusal" and (e["producer"], e["sequence"]) == (event["producer"], event["sequence"])]
+                v.test("saved-at-last", batch or h.fleet[site][1] and any(e["s"] == 503 and "written off" in str(e) for e in refusals), t, f"{event['producer']} #{event['sequence']} never got a receipt")
             elif event["k"] == "refusal":
                 v.test("refusals", event["s"] in (0, 408) or event["s"] in (429, 503, 507) and event["retry_after"], t, str(event))
             elif event["k"] == "repeat" and event["s"] not in (0, 429, 503, 507):
@@ -236,7 +238,8 @@
                 v.test("complete", all(batch[0] <= entry["through"] for batch in self.batches[site]) and t >= self.end, t, f"{tag}: {site}")
                 v.seals.setdefault((site, self.end), {}).setdefault(entry["through"], (t, tag))
         complete = all(answer["sites"].get(site, {}).get("complete") for site in concerned)
-        v.test("final-means", (answer["final"] == bool(answer["exact"] and complete) or not concerned or answer.get("written_off") and not answer["final"]) and (not answer["final"] or t >= self.end), t, tag)
+        may_lack_mark = answer.get("written_off") or any(re.search(rf"\b{hub}\b", tag) and (hub, t // 1000) in self.h.may_lack_mark for hub in HUBS)
+        v.test("final-means", (answer["final"] == bool(answer["exact"] and complete) or not concerned or may_lack_mark and not answer["final"]) and (not answer["final"] or t >= self.end), t, tag)
 
         groups = self.truth.cover(coverage(answer))
         true, keys, whole = self.truth.answer(), [self.key(row) for row in rows], not answer["cursor"]
--- marks.py
+++ marks.py
@@ -0,0 +1,50 @@
+"""When a hub may leave an exact and complete answer without `final`: the cases of docs/fleet.md, and 15 s after them."""
+from common import *
+
+GRACE, ELECTION, TO_HEAR = 15, 8, 5  # seconds
+
+
+def excused_seconds(h):
+    """The pairs of a hub and a second."""
+    excused, acts = set(), sorted(h.acts, key=lambda act: act["t"])
+    cuts, rates, changing = set(), {}, False
+    unheard = {hub: set() for hub in HUBS}  # the sites that a hub on a doubtful disk has yet to hear
+    unchecked = {hub: set() for hub in HUBS}  # the rebooted sites whose logs the other hub has yet to check
+    streaks = {}
+
+    def steady(key, holds):
+        streaks[key] = streaks.get(key, 0) + 1 if holds else 0
+        return streaks[key] >= TO_HEAR
+    for second in range(h.run["began"] // 1000, h.run["until"] // 1000 + 1):
+        t = second * 1000
+        while acts and acts[0]["t"] < t + 1000:
+            act = acts.pop(0)
+            if act["what"] == "shape":
+                cuts, rates = set(map(tuple, act["cuts"])), act["rates"]
+            elif act["what"] in ("reboot", "disk") and act["node"] in HUBS:
+                unheard[act["node"]] = set(SITES)
+            elif act["what"] == "reboot" and all(h.hurt(node, t, t + 1000) for node in NODES[site_of(act["node"])]):
+                for hub in HUBS:
+                    unchecked[hub].add(site_of(act["node"]))
+            elif act["what"] in ("asking", "write-off"):
+                changing = True
+                streaks.pop("decided", None)
+        faults = h.during(t, t + 1000)
+        well = lambda node: not any(node in fault["nodes"] for fault in faults)
+        joined = lambda a, b: well(a) and well(b) and not {(a, b), (b, a)} & cuts
+        led = lambda site: sum(map(well, NODES[site])) >= 2 and (rates.get(site) or 250000) >= 250000 and not any(
+            set(fault["nodes"]) & set(NODES[site]) and t < fault["t0"] + ELECTION * 1000 for fault in faults)
+        direct = lambda site, hub: led(site) and all(joined(node, hub) for node in NODES[site] if well(node))
+        voters = [site for site in SITES if not any(a["what"] == "write-off" and a["s"] == 200 and a["site"] == site and a["t"] < t for a in h.acts)]
+        linked = joined(*HUBS) and not any(fault["name"] == "resets" for fault in faults)
+        reach = {hub: {site for site in voters if direct(site, hub) or linked and direct(site, other(hub))} for hub in HUBS}
+        met, sure = steady("met", linked), {hub: not unheard[hub] & set(voters) for hub in HUBS}
+        decided = steady("decided", linked and len(reach[HUBS[0]]) >= 2)
+        changing = changing and not decided or any("moves to" in fault["name"] for fault in faults)
+        for hub in HUBS:
+            heard = {site for site in SITES if steady((hub, site), site in reach[hub])}
+            unheard[hub] = set() if met and sure[other(hub)] else unheard[hub] - heard
+            unchecked[hub] -= heard if met else set()
+            if len(reach[hub]) < 2 or changing or (unheard[hub] | unchecked[hub]) & set(voters):
+                excused.update((hub, second + later) for later in range(GRACE + 1))
+    return excused
--- rig.py
+++ rig.py
@@ -176,6 +176,7 @@
             self.cuts.subtract(mend)
             self.rates.update(rates)
             self.pipe.send({"cuts": set(+self.cuts), "rates": self.rates, "resets": set(resets)})
+            self.note("shape", cuts=list(+self.cuts), rates=self.rates)
 
     def role(self, node):
         status, reply = Client(self.config).call(node, "GET", "/health", timeout=2)
--- scenarios.py
+++ scenarios.py
@@ -368,6 +368,7 @@
             with f.severed(both_ways(NODES[site], HUBS[1:])):
                 f.wait(10, 40)
                 for _ in range(100):
+                    f.rig.note("asking")
                     status, reply = Client(f.rig.config).call(f.rnd.choice(HUBS), "POST", f"/v1/sites/{site}/write-off", {"from": since}, timeout=25)
                     f.rig.note("write-off", site=site, s=status, reply=reply)
                     if status == 200:
```
