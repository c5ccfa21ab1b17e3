# Sums beyond 2^63, and the last bit of avg

Area: the hub.

A sum used to stop at 2^63 − 1, and its answer was then never exact. So its window was never final, and since records are
kept for a window that is not final, they would never expire. A check with 2^23 records of 2^40 bytes showed the first of
these. At 500 KB a response a large CDN serves 2^63 bytes in 18 days, so one group at one site can pass it within the
roll-up's 400 days. Separately, `avg` of 8,193 equal values was above their `max`.

## The options

They were weighed by reading and arithmetic. Only the last was built.

| option | what ordinary sums pay | why not |
| --- | --- | --- |
| 128-bit cells | 24 bytes instead of 16 for a count and a sum, in every tally, outbox and sheet | every table, cap, sieve and model of the codec changes its type |
| a carry as a further measure | the same memory, and a column of zeros on the link and on disk | the ledger takes the greater of two chains' totals measure by measure, which is wrong for a pair with a carry; and a cap on the low half says nothing |
| asking again for the sums of the values' high and low halves | nothing | halves of 20 bits overflow at 2^43 records, and 2^63 bytes are 2^44 responses of 500 KB. The roll-up would have to keep the parts for ever, and open windows would stay inexact |
| **the word stops as before, and the full sum is kept beside it** | one comparison for each merge | chosen |

A cell still holds one long, which stops at 2^63 − 1. `Totals` keeps the sums that have reached it as `BigInteger`s in a map
that does not exist until then. One entry takes 2^23 records, which bounds the map. On disk such a sum follows an escape
value, so the bytes of all other totals are as before. On the link both ends see that the word has stopped, so only then do
15 more bytes follow; the codec's version is now 3.

Ranking, caps and sieves go on using the words. That is sound, since a word that has stopped already meant "no limit" as
a cap, and such a group passes every threshold that a hub can set (at most 2^60). The ledger has to do only two things: move
totals through `Totals` instead of as longs, and give a sum's two ends in full (`Sheet.leastSum` and `greatestSum`).
`Evidence` asks for those only where a high end has stopped, and hands them to the plan as `LargeSums`.

## What it costs

`bin/skycube trial --queries 3,400` printed the same figures before and after: 295 and 344 kB up, 6 and 19 kB down, 297 and
349 kB between the hubs.

`bin/skycube views leader --minutes 1`, old and new side by side on a busy machine, three times. CPU-seconds per million
records with a cut every 5 s, as median (worst):

| queries | before | after |
| --- | --- | --- |
| 3 | 0.130 (0.159) | 0.131 (0.155) |
| 400 | 0.449 (0.455) | 0.419 (0.507) |

The difference is within the noise. Bytes of pane per record and the heap were the same. The hub's CPU was not measured.

## avg

DuckDB divides the sum by the count in x86's 80-bit format, and rounds that to a double. `DuckDbRounding` does the same in
integers, with a fast path for quotients that are not near a tie. A correctly rounded quotient would also stay within `max`,
but would not always be DuckDB's: with more than 2,048 records the two roundings can give another last bit, even for small
sums. `LargeSumsTest` compares 60,000 means with DuckDB's, bit for bit. DuckDB on other processors has another `long double`.

## Relatives

- `Refinement` multiplied a limit by a site's total in longs. That overflowed far below 2^63, for instance for 2^37 × 2^42,
  and sites were then asked for more groups than needed. `Steering` added the sites' totals in a long. See `ThresholdsTest`.
- A decimal such as `sum(bytes) * 0.5` was rounded twice on its way to a double, and differed from DuckDB's in the last place.
- The metrics wrote 2^63 as 2^63 − 1.

## Testing, and a wrong guess

The simulator's `Load.withHugeResponses` makes records of about 2^58 bytes, which no real site admits, so a few dozen pass
2^63. They are multiples of 2^45, so that the oracle's doubles stay exact; the low bits are left to the unit tests.

I expected the usual seeds to show large sums with bounds. They hardly did: the first 84 gave 220 inexact answers where the
usual queries give 15,106. Sites send large sums first, and a top list is then proved exact. It took flat traffic, a flood and
a link of 2,000 bytes a second together to leave large sums behind.

## Still weak

- A top list by sums above 2^60 is sent every group above about 2^59 divided by the number of sites, not only its candidates.
- While a site withholds 2^63 of one group, its cap is "no limit". While it withholds that much in all, it sends no rollups.
- The audit across machines (`Reduction`) keeps its totals as BIGINT.
