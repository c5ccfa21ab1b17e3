# An independent test of formulas, searches and the spill's checks

Area: tests and the lab.

Real processes of d242c9a5 and shortly after, on format 10, on three cores of an overloaded machine. So no time limit was judged. Each answer was compared with DuckDB's over the
records that were sent, up to the positions that it covers. Where the two differed, the value was worked out again in exact fractions.

## What was found

**A variance of equal values was not zero** where its values cross as keys: for a function that sites lack, and for any query that is added before `confirm-release`.
The hub's weighted mean was rounded out of the values' range. Equal values of 9e17 had a `stddev` of 128, and `HAVING stddev(x) = 0` lost rows.
The mean is now kept between the least and the greatest value. The test is in `FormulaAggregatesTest`. A standing query that was added before keeps its old SQL.

## Formulas

The records had nulls, zeros, 2^40, constant columns, and large values that hardly differ.

| run | checked | result |
| --- | --- | --- |
| 22 standing queries, sliding, bounded and top lists, at two sites. Thin and cut links, a killed and a paused leader, a killed hub. Twice | 584 finals at both hubs; 1,797 answers in all, 149 of them with bounds | no false bound, and equal finals |
| An upgrade from 0.3.0, with a hub rolled back, and queries added at each step | 516 finals; 1,661 answers | formulas only after the confirmation, and equal finals |
| Random aggregates of random expressions, at a hub and at sites | 398 questions | the bug above |
| `since` and questions over expired records | 25 queries; 32 answers | right, or 410 |
| 14 rules on formulas that each window's later records make false | six windows | none was ever listed, and a true rule fired |

The other differences were DuckDB's own rounding, or a FLOAT's shorter spelling. A few standing values of the first kind were not recomputed.
DuckDB's variance of values near 2^40 is wrong from the fifth digit, and the sites' is exact. The mean of many tenths can fail `>= 0.1` in both.

## Searches

615 answers at all three nodes and a hub equalled DuckDB's, with ties in the documented order. They were log lines, percentiles and large groupings, over up to 1.2 million records in sorted and plain files.
Meanwhile followers were paused, killed and emptied, and a leader was killed. Bursts of up to 60 equal and different questions had askers that hung up.
On disks with 110, 80 and 70 MB free, a grouping that spills was right or 422, and the site went on saving.

**Followers scanned in only the last 84.** A stripe is a record file, and the other runs had two, which showed only when the followers' threads were looked at.
The last run used a build with files of 256 kB, and had 37. A test of followers needs more files than the asker has threads.

## The spill

One site and two hubs with heaps of 256 to 384 MB took a flood of new paths. Single bits of their spill files were changed by direct writes, which evict the page, so that the node read it back from the disk.

| damage | bits | exits with 70 | open answers, questions, finals | wrong |
| --- | ---: | ---: | --- | ---: |
| every 10 s, in any file | 139 | 8 | 195, 3, 24 | 0 |
| within 0.3 s of a file's creation | 45 | 6 | 168, 13, 23 | 0 |
| the same, in a build without the checks | 25 | 0 | 96, 10, 10 | a final with changed keys, which differed between the hubs |

Each exit named the page, and each node recovered at its next start. Much damage caused no exit, presumably since those pages were not read again.
Not tried: damage that heals, the PostgreSQL port, and Alertmanagers.

## Second reading of the changes since 0e5aa7a2

| file | verdict |
| --- | --- |
| `LimitSearch` | Right. Caps on a maximum do not add up, and stay at half the limit. It steers only what is sent, and no bound rests on it |
| `ParallelScanTest`, `LogLinesAgainstDuckDbTest` | As strict. They follow new signatures, with the same assertions |
| `LightSiteRecordsTest` | As strict. It writes out the same lines as the method that was removed |
| `TroubleChecks` | Right, and as strict. The count is still exact, and leaves out only the record that `OpenApiChecks` dates ahead. The new selector expects the same text |

## Leads

- A question's thread passes its niceness of 10 on to threads that it starts. A leader had a `log-caller` with it. Its cost was not measured.
- A standing `arg_min(domain, latency_us)` is 410 for expired minutes, though `arg_max` of the same is answered from the roll-up.
