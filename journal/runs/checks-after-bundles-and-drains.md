# The checks after bundles, drains, archives and the new takeover

Area: tests and the lab.

All ran on the product code of 6adac962, side by side on one machine of 32 cores, at a load of about 60. So only wrong answers are judged.

| check | result |
| --- | --- |
| `simulate --operators`, seeds 9300001 to 9302000 | No violation in 2.6 million answers |
| The seven outside scripts on wrong answers, and the seven on absent sites | All pass |
| The referee's `steady`, seed 1954526612 | No violation. **It missed three targets:** 301.6 kB a site-minute for 300, receipts after 640 ms at p99 for 250, and 3.4 CPU-seconds for a million records for 2.2. The last run, on another seed, had 294 kB and 3.3 |
| The referee's `crashes`, seed 634784928 | Passes, 13.4 s stale at worst. The last run had 9.6 |
| Recorded history `storm`, seed 93011 | No wrong answer, and 6.7 s stale at worst. **It prints FAIL:** within one tenth of a second, 25 exact answers at a hub that had rebooted lacked `final` with no excuse |
| `power`, seed 93012; `write-off`, seed 93013 | No wrong answer. **Both print FAIL,** for two and one cursors that ended with a disk, a known issue |

The histories used the checker with [the earlier two-line change](checks-after-the-known-losses.md).

**The suite, before that.** It ran in three parts while the work was merged. The quick tests had 12 failures, the tests with processes 3, and then the whole suite 1.

- Faults of the product: one hub's wrong clock had a site seal early; a hub's requests were lost when a site changed its session; a replaced session resent frames; a warm-up asked the real log;
  an error's text had changed; and a hub's cache kept expired archives.
- Five tests relied on full reports of a query that nobody read, and now read it. One expected hubs alone to take a query. Two found links to entries that were not yet written.
- `OpenApiChecks` wants each route to succeed, but its two sites cannot be drained. It now checks the refusal, and `DrainedSiteTest` the success. That change and `RandomMaintenanceSlipsTest`'s reader had no second reader.

**Second reading.** `AnswerDeadlineCheck.checkMissing` now excuses a site whose region is being voted on. It uses the existing excuse, and `docs/fleet.md` says the same, so it stands. The changes to
`FleetJudge`, `FullyReadAnswer` and `RowAlertJudge` are stricter. The mended `yaml-misread`, `absent-sites-freeze-hub` and `otlp-expansion` keep their limits.

**Size.** The product's Java has 176,000 lines, 14.5% more than 0.3.0, where the limit is a tenth. The manual has 69,000 words.
