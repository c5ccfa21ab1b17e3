# What the independent checks had found by release 0.3

Area: tests and the lab.

From 7c643987 to e93147c0, with three clusters on eight cores, **no run lost or doubled a record, or showed a false row
or bound, a regress, or a final that differed or changed.** 21 of the 28 usual scenarios ran, and `upgrade`, which passed.

| scenarios | result |
| --- | --- |
| 14 of the 21 | passed |
| `arrears`, `flooded` | top lists lacked rows, or had bounds that were too wide |
| `marathon`, `browsers` | a live listing had bounds, a question lacked sites, and cursors ended with a lost disk |
| `thresholds`, `partitions`, `years` | refreshes or the mark `final` came late, and a healthy site was named as missing |
| five of a second check, outside this repository | all failed, on finals that waited, such cursors, a question that lacked sites, or a written-off site's 503 |

[The journal](last-check.md) has every run. For release 0.3.0, only some of those scenarios have been repeated, mostly on cores too crowded to judge a time limit. It has had [other checks](check-after-the-fixes.md).
