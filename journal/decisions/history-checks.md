# Two checks of the recorded histories

Area: tests and the lab.

An outside harness records what clients see under faults. Two of its checks are older than the vote: `final-means` objects to every exact and complete answer without `final`, and `saved-at-last` to a written-off site's 503.

| replacement | verdict of an independent review |
| --- | --- |
| Excuse a hub's marks by the names of the faults, and a batch by any one "written off" | Refused. A write-off excused for ever, a thin link or one follower's fault put a site out of reach, and two cases of the manual were lacking |
| Work out from the rig's cuts and each site's leader which case of [the manual](../../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final) holds, and excuse it for 15 s more | Approved with two changes, which the diff has: a lost relay excuses nothing while a direct route holds, and a write-off excuses only queries of that site |

It judges every reply, and not just the first with each body. A batch may lack its receipt only if its site was written off, and all three nodes still say so at the end.
[The runs](../runs/check-after-the-fixes.md) show no stalled final.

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
+        self.marks = marks.Marks(self)
 
     def load(self, name):
         loaded = list(events(self.folder / f"{name}.jsonl.gz"))
@@ -118,6 +119,13 @@
 
 # Records
 
+def refused_for_good(h, site, send):
+    """The site was written off, and at the end each of its nodes gave that as its reason to refuse this batch."""
+    last = {e["node"]: e for e in h.sent[site] if e["k"] == "refusal" and e["s"] and (e["producer"], e["sequence"]) == (send["producer"], send["sequence"])}
+    return last.keys() == set(NODES[site]) and all(
+        e["s"] == 503 and "is written off" in e["detail"] and e["t"] > h.run["until"] and h.marks.given_up(site, e["t"]) for e in last.values())
+
+
 def check_records(h, v):
     for site, batches in h.batches.items():
         receipts = {(batch["producer"], batch["sequence"]): batch for batch in batches}
@@ -148,9 +156,10 @@
         for event in h.sent[site]:
             batch, t = receipts.get((event.get("producer"), event.get("sequence"))), event["t"]
             if event["k"] == "send":
-                v.test("saved-at-last", batch, t, f"{event['producer']} #{event['sequence']} never got a receipt")
+                v.test("saved-at-last", batch or refused_for_good(h, site, event), t, f"{event['producer']} #{event['sequence']} never got a receipt")
             elif event["k"] == "refusal":
                 v.test("refusals", event["s"] in (0, 408) or event["s"] in (429, 503, 507) and event["retry_after"], t, str(event))
+                v.test("saved-at-last", "is written off" not in event["detail"] or h.marks.given_up(site, t), t, str(event))
             elif event["k"] == "repeat" and event["s"] not in (0, 429, 503, 507):
                 v.test("repeats", event["s"] == 200 and event["reply"] == batch["receipt"] if event["how"] == "same" else
                        event["s"] == 409 and event["reply"].get("newest_sequence") == event["sequence"], t, f"{event} after {batch['receipt']}")
@@ -212,7 +221,7 @@
         self.h, self.v, self.spec, self.start, self.end = h, v, spec, start, end
         self.concerned = model.sites_concerned(spec, h.regions(start))
         self.batches, self.aliases = h.span(start, end), [value[0] for value in spec["values"]]
-        self.truth, self.coarse = model.Truth(spec, self.batches), {}
+        self.truth, self.coarse, self.unmarked = model.Truth(spec, self.batches), {}, {}
 
     def key(self, row):
         return tuple(row[key] for key in self.spec["keys"])
@@ -236,7 +245,7 @@
                 v.test("complete", all(batch[0] <= entry["through"] for batch in self.batches[site]) and t >= self.end, t, f"{tag}: {site}")
                 v.seals.setdefault((site, self.end), {}).setdefault(entry["through"], (t, tag))
         complete = all(answer["sites"].get(site, {}).get("complete") for site in concerned)
-        v.test("final-means", (answer["final"] == bool(answer["exact"] and complete) or not concerned or answer.get("written_off") and not answer["final"]) and (not answer["final"] or t >= self.end), t, tag)
+        v.test("final-means", not answer["final"] or (answer["exact"] and complete or not concerned) and t >= self.end, t, tag)
 
         groups = self.truth.cover(coverage(answer))
         true, keys, whole = self.truth.answer(), [self.key(row) for row in rows], not answer["cursor"]
@@ -270,6 +279,16 @@
             values = self.coarse[columns].cover(coverage(answer)).get(tuple(row[name] for name in columns))
             v.test("rollups", is_true(row, self.aliases, values) if values else "n" not in row or within(0, bounds_of(row, "n")), t, f"{tag}: {row} is truly {values}")
 
+    def judge_mark(self, answer, node, asked, t0, t, tag):
+        """For every reply, not just the first with its body."""
+        concerned = [site for site in self.concerned if (node in HUBS or site == site_of(node)) and site not in answer.get("written_off", ())]
+        if concerned and answer["exact"] and not answer["final"] and all(answer["sites"].get(site, {}).get("complete") for site in concerned):
+            first_seen = self.unmarked.setdefault((node, self.h.marks.latest(("start", "exit"), [node], t)), t)
+            case = next(filter(None, (self.h.marks.excuse(node, self.spec, (self.start, self.end), asked, first_seen, each) for each in (t, t0))), None)
+            self.v.counts[f"unmarked: {case}"] += 1
+            self.v.peak("ms exact and complete without the mark", t - first_seen)
+            self.v.test("final-means", case, t, f"{tag} [{brief(answer)}] has lacked its mark for {t - first_seen} ms, and no case of the manual holds")
+
     def too_wide(self, answer):
         """What breaks the promised widths, in the answer that was judged last."""
         spec, groups, rows = self.spec, self.truth.groups, {self.key(row): row for row in answer["rows"]}
@@ -354,6 +373,7 @@
     own, at_hub, compared = {}, {hub: [] for hub in HUBS}, {}
     for read in good:
         answer, hub, t, roams = bodies[read["b"]], read["hub"], read["t"], "roam" in read["who"]
+        judge.judge_mark(answer, hub, acknowledged, t if read.get("stream") else read["t0"], t, tag(read))
         earlier = [own.get(read["who"])] if read["who"] not in ("pager", "sweep") else []
         earlier.append(next((each for each in reversed(at_hub[hub]) if each["t"] < read["t0"]), None))
         for before in filter(None, earlier):
@@ -487,6 +507,7 @@
             v.counts["one-time answers"] += 1
             judge = Judge(h, v, spec, event["start"], event["end"])
             judge.judge(answer, t, tag, SITES if node in HUBS else [site_of(node)])
+            judge.judge_mark(answer, node, 0, event["t0"], t, tag)
             if node not in HUBS and site_of(node) in judge.concerned:
                 through = coverage(answer).get(site_of(node), -1)
                 v.test("site-sql-current", answer["exact"] and all(batch[0] <= through for batch in judge.batches[site_of(node)] if batch[3] < event["t0"]),
--- marks.py
+++ marks.py
@@ -0,0 +1,135 @@
+"""When an exact and complete answer may lack `final`: while a case of docs/fleet.md holds, and for 15 s after.
+
+It goes by what the rig did and by who led each site, never by what a node says of its finals."""
+import bisect, collections, functools
+import model
+from common import *
+
+GRACE, STEP, QUORUM, FULL_BELOW = 15000, 250, 2, 250000  # ms, ms, sites, bytes a second
+
+
+class Marks:
+    def __init__(self, h):
+        self.h, self.changes = h, collections.defaultdict(list)
+        for event in sorted(h.acts + [e for e in h.operators if e["k"] == "health"], key=lambda e: e["t"]):
+            what, t = event.get("what"), event["t"]
+            if event["k"] == "health":
+                self.changes["role", event["node"]].append((t, event["s"] == 200 and event["says"]))
+                self.changes["replies", event["node"]].append((t, event["s"] != 0))
+            elif what in ("start", "resume", "kill", "pause"):
+                self.changes["runs", event["node"]].append((t, what in ("start", "resume")))
+            elif what == "shape":
+                self.changes["cuts"].append((t, {tuple(pair) for pair in event["cuts"]}))
+                self.changes["rates"].append((t, event["rates"]))
+                for pair in event["resets"]:
+                    self.changes["reset", *pair].append((t, t))
+
+    def at(self, key, t, default=None):
+        changes = self.changes[key]
+        index = bisect.bisect_right(changes, t, key=lambda change: change[0])
+        return changes[index - 1][1] if index else default
+
+    def latest(self, kinds, nodes, t):
+        return max((act["t"] for act in self.h.acts if act["what"] in kinds and act.get("node") in nodes and act["t"] <= t), default=0)
+
+    def talk(self, a, b, t):
+        return all(self.at(("runs", node), t) and self.at(("replies", node), t) for node in (a, b)) and not any(
+            way in self.at("cuts", t, ()) or t - self.at(("reset", *way), t, 0) <= STEP for way in ((a, b), (b, a)))
+
+    @functools.cache
+    def routes(self, hub, target, t):
+        """The ways from a hub to the other hub, or to a site's leader that has a follower."""
+        apart = not self.talk(*HUBS, t)
+        if target in HUBS:
+            return frozenset(() if apart else [target])
+        return frozenset((node, by) for node in NODES[target] for by in HUBS
+                         if self.at(("role", node), t) == "leader" and self.talk(node, by, t) and (by == hub or not apart)
+                         and any(self.talk(node, peer, t) for peer in NODES[target] if peer != node))
+
+    @functools.cache
+    def reaches(self, hub, target, t):
+        """For the last 15 s, by one direct route or without losing any."""
+        routes = [self.routes(hub, target, each) for each in range(t - GRACE, t + 1, STEP)]
+        direct = target not in HUBS and any(by == hub for _, by in frozenset.intersection(*routes))
+        return direct or all(a and a <= b for a, b in zip(routes, routes[1:]))
+
+    def heard(self, hub, target, since, t, also=lambda t: True):
+        """Whether the two have had 15 s together between these times."""
+        since = max(since, self.h.run["began"])
+        return any(self.reaches(hub, target, each) and also(each - GRACE) for each in range(t, since + GRACE - 1, -STEP))
+
+    @functools.cache
+    def sure(self, hub, t):
+        """Whether the hub can have missed no change of the fleet."""
+        doubt = self.latest(("reboot", "disk"), [hub], t)
+        return not doubt or self.heard(hub, other(hub), doubt, t, lambda then: self.sure(other(hub), then)) or \
+            any(all(self.heard(hub, site, start, end) for site in SITES) for start, end in self.lives(hub, doubt, t))
+
+    def lives(self, hub, since, t):
+        starts = [act["t"] for act in self.h.acts if act["what"] in ("start", "exit") and act["node"] == hub and since <= act["t"] <= t]
+        return zip(starts, [start // STEP * STEP for start in starts[1:]] + [t])
+
+    def has_quorum(self, hub, t):
+        return sum(self.reaches(hub, site, t) for site in SITES if not self.given_up(site, t)) >= QUORUM
+
+    def given_up(self, site, t):
+        """If the site is written off in the end, the latest time so far at which that was being asked for."""
+        return self.h.fleet[site][1] and max((min(t, act["t"]) for act in self.h.acts if act["what"] == "write-off" and act["site"] == site and act["t0"] <= t), default=0)
+
+    @functools.cache
+    def voting(self, hub, t):
+        """A change can be under way from when it is asked for and the hubs meet, until this hub has had a quorum for 15 s."""
+        for act in self.h.acts:
+            if act["what"] == "write-off" and act["s"] in (0, 200, 503):
+                chances = range(act["t0"] // STEP * STEP, min(t, act["t"]) + 1, STEP)
+            elif act["what"] == "edit":  # it waits until it can be decided
+                chances = []
+                for each in range(next(self.lives(act["node"], act["t"], t), (t + STEP,))[0] // STEP * STEP, t + 1, STEP):
+                    if self.reaches(*HUBS, each) and self.has_quorum(hub, each):
+                        chances = chances[:1 - GRACE // STEP]
+                        break
+                    chances.append(each)
+            else:
+                continue
+            met = max((each for each in chances if self.talk(*HUBS, each)), default=0)
+            if met and not any(self.has_quorum(hub, each) for each in range(t, met + GRACE - 1, -STEP)):
+                return True
+        return False
+
+    def unchecked_start(self, hub, site, t):
+        """Two of its machines rebooted or lost their disks in one outage, and the other hub has not heard it since."""
+        starts = [fault["t0"] for fault in self.h.faults if fault["t0"] <= t and set(NODES[site]) <= set(fault["nodes"]) and
+                  sum(self.latest(("reboot", "disk"), [node], min(t, fault["t"])) >= fault["t0"] for node in NODES[site]) > 1]
+        return starts and not self.heard(other(hub), site, max(starts), t, lambda then: self.reaches(*HUBS, then + GRACE))
+
+    def excuse(self, node, spec, span, asked, first_seen, t):
+        """The case that holds for a request at time t, or None. The query was `asked` for then, and the node has shown this
+        span as exact and complete since `first_seen`."""
+        t = t // STEP * STEP
+        if node not in HUBS:
+            return "a site's own answer by region" if "region" in repr(spec) and not any(
+                self.heard(hub, site_of(node), max(span[0], self.latest(("start", "exit"), [node], t)), t,
+                           lambda then: not self.voting(hub, then + GRACE) and self.sure(hub, then + GRACE) and (
+                               self.reaches(*HUBS, then + GRACE) or all(self.reaches(hub, site, then + GRACE) for site in SITES)))
+                for hub in HUBS) else None
+        if not self.has_quorum(node, t):
+            return "no quorum"
+        if self.voting(node, t):
+            return "a change is being decided"
+        if t - first_seen < GRACE and (not all(self.reaches(node, site, t) for site in SITES if self.at_all(node, site, t)) or any(
+                rate and rate < FULL_BELOW for each in (t - GRACE, t) for rate in self.at("rates", each, {}).values())):
+            return "the claim is held up"
+        if not self.sure(node, t):
+            return "a change may have been missed"
+        for site in model.sites_concerned(spec, self.h.regions(span[0])):
+            since = self.given_up(site, t)
+            if since and span[1] > self.h.fleet[site][1] and not self.heard(
+                    node, other(node), max(since, asked, span[1], self.latest(("start", "exit"), [node], t)), t):
+                return "the other hub may have an earlier final"
+            if self.unchecked_start(node, site, t):
+                return "a site's start is not checked"
+        return None
+
+    def at_all(self, hub, site, t):
+        """Whether a claim of the last 15 s can have been sent to that site."""
+        return not self.given_up(site, t - GRACE) and any(self.routes(hub, site, each) for each in range(t - GRACE, t + 1, STEP))
--- rig.py
+++ rig.py
@@ -175,6 +175,7 @@
             self.cuts.update(cut)
             self.cuts.subtract(mend)
             self.rates.update(rates)
+            self.note("shape", cuts=list(+self.cuts), rates=self.rates, resets=list(resets))
             self.pipe.send({"cuts": set(+self.cuts), "rates": self.rates, "resets": set(resets)})
 
     def role(self, node):
--- scenarios.py
+++ scenarios.py
@@ -322,6 +322,7 @@
     regions[site] = "oceania" if regions[site] == "europe" else "europe"
     with f.fault(f"{site} moves to {regions[site]}", stale=[site]):
         f.rig.write_topology("east", regions)
+        f.rig.note("edit", node="east")
         f.restart("east", down=(0, 1))
         f.wait(20)
 
@@ -368,8 +369,9 @@
             with f.severed(both_ways(NODES[site], HUBS[1:])):
                 f.wait(10, 40)
                 for _ in range(100):
+                    asked = now()
                     status, reply = Client(f.rig.config).call(f.rnd.choice(HUBS), "POST", f"/v1/sites/{site}/write-off", {"from": since}, timeout=25)
-                    f.rig.note("write-off", site=site, s=status, reply=reply)
+                    f.rig.note("write-off", site=site, t0=asked, s=status, reply=reply)
                     if status == 200:
                         break
                     f.wait(1)
--- selftest
+++ selftest
@@ -170,6 +170,19 @@
         read["b"] = reads[0]["b"]
 
 
+@lie("reads-errors", "final-means")
+def a_final_is_withheld(events):
+    body(events, lambda a: a["final"])["final"] = False
+
+
+@lie("sent-fra", "saved-at-last")
+def a_site_in_service_says_that_it_is_written_off(events):
+    receipt = steady(events, "receipt")
+    events.remove(receipt)
+    events += [{**receipt, "k": "refusal", "t": events[-1]["t"] + 60000, "node": node, "s": 503, "retry_after": True, "detail": "fra is written off"}
+               for node in check.NODES["fra"]]
+
+
 @lie("reads-errors", "stream-finals")
 def a_stream_skips_a_final(events):
     start = reads_of_one_window(events, "stream-east")[0][0]["w"]
```
