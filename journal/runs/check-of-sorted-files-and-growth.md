# Checking sorted files, a growing fleet and the hub's new pace from outside

Area: tests and the lab.

Sites now rewrite their record files, a running fleet can gain columns, and the hub's data path changed again. This is the record of the independent check that ran beside those changes.
[The check before it](check-of-the-new-data-path.md) has the earlier runs.

## New scenarios

- `rewrites` ends record files by killing leaders, watches the folders, and kills the node that begins to write a sorted file, or its whole site. One disk is then emptied, rolled back or damaged.
  Clients export, search and total the past meanwhile, mostly by conditions for which a sorted file skips blocks.
- `old_files` does that after an upgrade from 0.1.0, with windows that stay open through it.
- `growth` adds columns during a cut and an election, rolls nodes back to before them, adds a site, and empties both hubs. It has null keys and measures, and distinct counts with bounds.
  No receipt says whether a batch kept its added fields, so the oracle takes that from one export. The judges hold it against `kept_from`, the 15 s and all other exports.

## What it found

No run lost, doubled or changed a record, through over 40 rounds of kills aimed at rewrites. None showed a false value or bound in a row, or a final that differed or changed. The upgrade from 0.1.0 broke two promises, both through nulls:

- **A window with a sum or a percentile that was open at the upgrade was 503 at both hubs until it was final.** That lasted over 130 s for a window of 150 s. The reply blamed a failure, of which the log said nothing.
- **Open windows of a query with `bytes >= 0` regressed:** a site left them, in 11 reads. Such a query has a new fingerprint, and only its finals were carried over.

c49f4666 mended both. It keeps the second kind of window at 503 until it is final, which is a known issue.

**Open: 27 open answers lacked a site's `late`,** although 10 to 235 late records lay within its `through`. 25 were of a listing over 60 s by 5 s, and 2 of a distinct count. In each, that site was degraded by
`dimensions` and `sketch`. The cause is not known.

A new site whose file lacks the added columns dropped them from its first batch, 0.1 s after it became healthy. Its `kept_from` said so. The documents allow a site 15 s after its return, and the judge does not count a first start as one.

## The runs

All had five cores of a machine with a load of 80 to 240, mostly for two or three clusters at once, so a missed time limit proves little. Those with a star ran with `-XX:TieredStopAtLevel=1`, to start sooner.
"Marks" are exact and complete answers that were not yet final.

| run, seed | commit | result |
| --- | --- | --- |
| `thresholds` 93101 | bf6c98e8 | failed: the flooded site was up to 69 s stale, an emptied hub took over 90 s, 4 listings had bounds, 3 marks |
| `thresholds` 93101*, alone on its cores | 2b42b0d0 | passed, at most 12 s stale. Crowding and code both differed, so the failure is not explained |
| `storm` 93102 | bf6c98e8 | failed: a new query was 503 for 30 s while a hub was emptied and all sites failed, and took effect all the same. The reply says that it may |
| `flooded` 93103 | bf6c98e8 | passed |
| `features` 93104 | bf6c98e8 | failed: 12 marks, and a site still missing from an old window 20 s after its return |
| `farewells` 93105 | 9b2984ab | failed: a question lacked three sites in the first 15 s |
| `deluge` 93106* | 81c2c0d3 | failed: 3 top lists of 122 and 2 listings of 316 were too wide |
| `rewrites` 93201 | bf6c98e8 | failed: new queries up to 26 s stale, 6 marks |
| `rewrites` 93204* | 2b42b0d0 | passed |
| `rewrites` 93205*, edited to one flooded site with a file of 32 MB | 2b42b0d0 | failed: new queries up to 52 s stale, 9 late refreshes, 126 marks |
| `old_files` 93203* | 0.1.0 to 9b2984ab | failed: **the two findings**, up to 42 s stale, 3 listings with bounds, 60 marks |
| `growth` 93202* | bf6c98e8 | failed by its own errors: the oracle put null keys first, and a judge wanted the new site before it was added. The same record passed once those were mended |
| `growth` 93206* | 36abde89 | failed by its own errors: it wanted the new site before its nodes had started, and two planted lies changed nothing that is judged. Only 1 distinct count in 2,153 had bounds, so a repeat was stopped, and a flood added |
| `storm` 93107* | c119509e | passed |
| `thresholds` 93108* | c119509e | failed: up to 17.5 s stale, 21 late refreshes, 10 marks |
| `growth` 93207* | c119509e | failed: **the counts of late records**, the new site's first batch, up to 20 s stale, emptied hubs that took over 90 s, 17 listings with bounds, 4 marks, and a question that lacked a site |
| `old_files` 93203* | 0.1.0 to b60ce92b | failed: up to 24 s stale, also before the upgrade, and 34 marks. No regress, and no 503 while an answer was owed |
| second check: write-off 93301* | 9b2984ab | failed: 20 marks, 3 batches without a receipt at one site, 1 slow `/metrics`. The 410s are gone |
| second check: hubs 93302* | 81c2c0d3 | failed: 1 mark, 1 cursor over a lost disk |
| the tutorial and the walks, as written | bf6c98e8 | every command worked |

## Tests that their authors had changed

| test | verdict |
| --- | --- |
| `ReleasedPlansTest`, a condition that was always true | **Weaker.** It strips the condition, and so no longer pins that query's ids. The new tests cover its finals, but neither its open windows, which regress, nor totals that a site retains under the old view |
| `Excuses.mayLackRegions` | Excuses more: one-way cuts, and faults that follow each other without a gap. That is the documented wait, and the 30 s after it are unchanged |
| `Restores` | Stops waiting for a refusal only after both hubs have lost their disks, and leaves the judge of answers alone. The unnoticed loss that it allowed before that is a known issue |
| `StandingOrdersTest` | As strict: it pins the new length of a watch to the second |
| `AlertingTest` | The same assertion. It now plays the copies by hand, and `EndedAlertsTest` was added for whole hubs |
| `BinaryBodyTest`, `IntakeTest`, `SiteApiTest` | As strict: each input that became valid has a test, and invalid ones took its place |
| `RandomMaintenanceSlipsTest` | As strict: its new filler query restores the old load, and no assertion changed |
| `FloodedLinksTest`'s known bug | Stricter: the old run is the first of sixteen |
| `RoundTripTest` | Its checksums were pinned anew four times. The codec's version is above the release's, as the test demands |
| `LowFloorsTest` | New. Its author reports a limit raised from 600 to 720 after a failure. The history has no earlier version, so that could not be checked |
| `lab/check/web.py` | It drops a connection that the node has closed while idle, and repeats no request |
| the scenario `upgrade` | New. It excuses a 503 for `after`, which the usual judge still limits to 15 s |
| the order of the oracle's table | It changes no truth |
