# One table of rules, faults and pages

Area: tests and the lab.

**The problem.** Eleven bugs in alerts had passed every test, since the simulator ran only three plain rules without `for`.

| option | verdict |
| --- | --- |
| Real processes for each case | Four minutes for each of four conditions, and a limit of 15 s that a crowded machine misses |
| Made-up answers into `RuleState` | It skips the cut, the bounds and the sites, where most of the bugs were |
| **The simulator, with real DuckDB children** | Chosen. A stream's thread takes turns with the simulation (`SimulatedThreads`), so no result depends on the machine |

`PagesOfEachRuleTest` runs 56 rules in each condition, and compares the start and end of each page with plain Java over the records. `AlertChecks` runs one case, after a cut, with real nodes and a real Alertmanager.

## What its first run showed

- A low ratio without GROUP BY [was taken for an upper limit](../decisions/one-upper-limit-rule.md).
- A ratio and a top list [were silent in a flood](../decisions/bounds-through-outer-sql.md#further-columns-and-a-limit) if they showed a distinct count.
- Our model was wrong three times. A rule that needs complete windows outlasts its wait only at a window's end. A page cannot end while a flood's withheld records might make it true.
  And absence cannot be proved among a flood's keys, so those rules name their customer in WHERE. The manual now says all three.

## A race in a script

`low-traffic-rule-pages-falsely` adds five rules, and then waits for each rule's finals from the earliest `from` of all. If a window begins between two of them, the later ones have no such window, and it waits in vain.
This mends it, and checks every window that exists:

```diff
-        first = min(cluster.call("east", "GET", f"/v1/queries/{name}")[1]["from"] for name in RULES)
+        firsts = {name: cluster.call("east", "GET", f"/v1/queries/{name}")[1]["from"] for name in RULES}
+        first = min(firsts.values())
-            for start in starts:
+            for start in range(firsts[name], starts.stop, WINDOW):
```
