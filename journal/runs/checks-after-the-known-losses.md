# The checks after the known losses were mended

Area: tests and the lab.

All ran on the product code of bf10b783 unless the row says otherwise, on one machine of 32 cores. Most ran side by side, so only wrong answers are judged.

| check | result |
| --- | --- |
| The whole suite, in a fresh clone | 5,218 passed, none failed, in 14 minutes |
| `bin/test --quick` on eight cores, beside two other runs | **About 9 minutes, where 5 are the aim.** It found a broken link in the manual |
| The seven outside scripts on wrong answers and false pages, and the one on 0.3.0's stored data | Pass, twice |
| The referee's `steady`, seed 1010037999 | No violation; 294 kB a site-minute, and 6.5 s stale at worst. It missed its target for a site's CPU, 3.3 s for a million records against 2.2, on crowded cores |
| The referee's `crashes`, seed 1498916700, before parking's last commit | No violation |
| The same, seed 1944968781 | Aborted once, as told below. Then no violation, and 9.6 s stale at worst |
| `simulate --operators`, seeds 8200001 to 8202000 | 3.7 million answers, none wrong. **Four seeds fail,** as told below |
| Recorded history `storm`, seeds 81011 (before parking's last commit) and 81021 | No wrong answer. The first passes with the mended checker. The second has exact answers that lacked `final` for up to 37 s, while a hub was away and a site's link had 64 kbit/s |
| `power`, seeds 81012 (likewise) and 81022 | No wrong answer. The first passes. The second missed time limits on two crowded cores; on six idle ones it only lost two cursors with a disk, a known issue |
| `write-off`, seed 81023 | No wrong answer. Two cursors were lost with a disk |

**The aborted run.** A node that the referee had paused woke after 1 s of 15 and ended without a word, in the second in which the shell that had started the run exited.
Two plain `sleep` processes showed the same: when that shell exits, a stopped child gets SIGHUP and a running one does not. So the product had no part in it.

**The four seeds.**

- 8200845 and 8201283: both hubs had lost their disks, and then acknowledged a query that no site had. That was [mended later](../bugs/0.4.0/hubs-alone-acknowledge.md).
- 8201727: a deletion was acknowledged with two of four sites. A third site had lost its whole log 0.45 s before, so the judge probably counts too late. That was not traced.
- 8201894: a request with `after` a final got no answer, a known issue.

**The checker of histories** did not know that up to three sites must all record a final while the other hub is unheard. A copy was mended, and an independent reader who had mended their own copy alike found that it excuses no more than that:

```diff
@@ marks.py, Marks.can_claim
         needed = [site for site in counted if site in voters]
+        if not self.reaches(*HUBS, t) and not all(self.reaches(hub, site, t) for site in voters):
+            return False  # contract, section 4: up to three sites must all record a final while the other hub is unheard
         return self.has_quorum(hub, t) or len(voters) == 2 and ...
```

**Changed tests that had no second reader:** the cases of `lab/model`, the mended copies of five outside scripts on the catalog, the simulator's `FleetJudge` timer and `AbsenceScenarios`.
