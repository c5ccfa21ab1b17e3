# What the fixes for 0.3.0 cost in a steady state

Area: tests and the lab.

**Question.** The fixes added checksums, waits and marks to many paths. Each entry has its own cost under the fault that it mends. This is their sum when nothing fails.

**Method.** The independent referee's `steady`, cut to 90 s: three sites at 200,000 records a second each, with the headline queries. ace37b75 and 34a207a1 ran in turn,
three times each, on an otherwise idle machine of 32 cores. The first minute is included, so the figures are higher than a long run's. No run had a violation.

| | ace37b75 | 34a207a1 |
| --- | --- | --- |
| kB a minute on a site's links | 416, 420, 425 | 415, 420, 403 |
| kB a minute between the hubs, for each site | 394, 397, 401 | 392, 397, 381 |
| the sites' CPU seconds for a million records | 4.29, 3.65, 3.69 | 3.92, 3.65, 3.92 |
| the busier hub's cores | 0.16, 0.12, 0.12 | 0.16, 0.12, 0.14 |
| receipts, p99 in ms | 219, 168, 170 | 175, 167, 175 |
| the stalest answer, s | 6.7, 6.5, 6.6 | 6.5, 6.3, 6.5 |
| from a window's end to its final, p99 in s | 6.9, 6.9, 6.8 | 6.7, 6.6, 6.7 |

**Result.** No cost shows. The median of the sites' CPU is 6% higher, but lies within the earlier build's range, so three runs cannot tell it from noise.
