# Checking the rebuilt data path from outside

Area: tests and the lab.

The hub's data path, what crosses the links and the site's log transport were rebuilt at once. This is the record of the independent check that followed those changes.
[The check before it](check-of-leases-and-votes.md) has the earlier runs.

## An oracle for light sites

Light sites play 64 batches many times, so their true answers are those of the batches' records, each weighed by how often it was played. DuckDB computes that.

| option | verdict |
| --- | --- |
| Add up the light cubes' own totals, as trials do | It shares the product's aggregation, and knows percentiles only to their bucket |
| Write out every play | 300 sites make 3.6 billion records a minute |
| Weigh the records, once for each distinct mix of batches | Built. A check takes about 1 s at full rate on four shared cores, so a time budget samples them |

With one second of one site's cube shifted on purpose, it reported 13 wrong finals, 12 wrong exact answers and 6 false bounds. It has been run with up to 100 sites and 100 queries.

## New scenarios

- `farewells` loses two of four sites while one hub alone has finals with them, writes them off by an override, removes a running hub behind a partition, and adds it again. It rereads every window throughout.
  Its first four runs failed by its own errors: it wrote off one site where it meant two, asked for the removal before the sites had lost the hub (twice), and did not expect the documented 503 of a first write-off.
- `thresholds` has rules on ratios, means, percentiles and floors, with groups that sit on their thresholds and one site that has all of a group's failures.
- `gaps` has null measures, a stream of many queries and short headings. It is not in this version, since nulls in SQL are not.

## What it found

- **An open listing gave a count as exact that was too low** (40 for 44), at both hubs, in a flood against hubs of 400 MB. 80 simulated seeds of that commit had passed. 24518631 mended it.
- **An ordinary write-off made 24 windows 410 for good.** One hub had an old disk, and a voter was slow for a few seconds, so the hubs used the override. Since 33df9207 they wait for that voter.
- `after` with a final's revision waits for a quorum. That was the unknown cause of simulator seed 200066, and has a scripted test now.
- A repeat of the newest batch after a write-off gets a receipt with two more fields, `uncounted` and `in_service`.
- Three changes had weakened tests: one for an unfinished tail, one for the pace of frames, and the ladder's full flood. All three were restored.

The second check, which is not in this repository, still wants every exact and complete answer to be final. Mostly it is wrong, since a hub may wait for a quorum. But Skycube also withholds the mark where no quorum
is lacking: at a cut-off site for an answer by region, at a hub on a doubtful disk, and while a rebooted site's log is checked. [The documents](../../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final) say so.

## The runs

All had four cores of a crowded machine, often for two clusters at once, so a missed time limit proves little. "Marks" are exact and complete answers that were not final. "Cursors" are those over a lost disk, a known issue.
"Tails" is two sites of 9,000 records a second, 70% of them a flood, against hubs of 400 MB, with kills, resets and bad disks while the tails cross. It and `crashes` were judged by a third program outside this repository.

| run, seed | commit | result |
| --- | --- | --- |
| second check: missed change 92101 | 6dea0a23 | failed: 19 marks, 2 cursors, and 1 health check by its own race |
| old disks 92102 | 6dea0a23 | failed: 3 cursors |
| write-off 92103 | 6dea0a23 | failed: **the 410s**, the receipt, 20 marks, 3 refused batches, a site 16.5 s stale, 1 slow `/metrics` |
| hubs 92104 | 6dea0a23 | passed |
| power 92105 | 6dea0a23 | failed: 86 marks, within 3.5 s |
| nodes 92106 | a draft of 3ce60741 | passed |
| old disks 92107 | 7079a5e8 | failed: 2 marks, 3 cursors |
| `bench --light`, 6 flooded sites, 921 | a draft of 62ee26ef | passed |
| `bench --light`, 100 sites, 922 | a draft of 62ee26ef | failed: 17.9 s stale; rows right |
| `farewells` 92202 | 6dea0a23 | failed: its own error, and late batches and questions during a crowded start |
| `farewells` 92202, 92205 | 3ea8fb80 | failed: its own error |
| `farewells` 92207 | 33df9207 | failed: its own error, and 1 mark on a question during the start |
| `farewells` 92205, `storm` 92208 | 5d52ed46 | passed |
| `thresholds` 92206 | 3ea8fb80 | passed |
| `thresholds` 92209 | 950bd71c | failed: 19.6 s stale and 2 marks, as a hub returned in the flood |
| `flooded` 92210 | 950bd71c | failed: 1 listing of 399 too wide, with counts of 4 to 5 |
| tails 92301 | 3b94e875 | failed: **3 false values** |
| tails 92301 | a121b9ea | failed: 22 s stale after a leader's kill; rows right |
| tails 92304 | db9c382b | passed, at most 13.5 s stale |
| `crashes` at a tenth, 92302 | 7079a5e8 | passed |
| a shipper through 15 kills, pauses and wipes, 92401 | db9c382b | passed: none of 503,200 lines lost, doubled or late |
| two scripts on regions, and opening 0.1.0's data | 33df9207 | passed |
| `simulate` 920001..920040; `--operators` 921001..921030 | 3ea8fb80 | passed |
| `simulate` 920101..920220; `--operators` 921101..921180; `--leases` 922001..922030 | 5d52ed46 | passed |
| `simulate` 920301..920400 | 4feefbb3 | passed |
| `simulate` 920401..920480 | 950bd71c | passed |
| `simulate` 920501..920580 | 3b94e875 | passed |
| `flooded` 92210; `simulate --operators` 921201..921220 | c0799fcc | passed. The earlier wide listing is not explained |
| `gaps` 92211 | a draft of nulls in SQL | the oracle's percentile failed on nulls; the record passed once that was mended |
| `thresholds` 92212, with the readers of `gaps`; `blackout` 92213; opening 0.1.0's data | a81b411b | passed |
| `simulate` 920601..920630; `--operators` 921301..921315 | a81b411b | passed |
| tails 92305; scripts on a stalled syslog-ng and on a final with long paths | a81b411b | passed |
