# Totals of expressions at the sites

Area: SQL.

## The problem

`avg(bytes * 8 / latency_us)` by region has a few rows, and sent both numbers of every request: 19,134 kB a site-minute, where a squeezed link carries 15,000.
`stddev(latency_us)` by domain took 11,614, and `arg_max(path, latency_us)` sent every path.

## The options

| option | verdict |
| --- | --- |
| The sites' DuckDB works the expression out, as for a [computed key](site-expressions.md) | It needs a group for each pair of numbers, and 2 µs for each. Not built |
| A new `Fold` for doubles, or Welford's running variance | Its result depends on the order of records, and it changes every format. Not built |
| Round each value to 36 bits | About a third fewer bytes, by estimate. But the mean of one record of 1/10 would fail `>= 0.1`, and differences would lose digits. Not built |
| **Derived integer columns (chosen)** | A typed `Formula` is worked out in Java. Its exact value, or the exact product of two, is cut into digits of 40 bits, and each is an ordinary sum. Panes, the codec, caps and bounds know nothing new |

`FormulaRange` works out, from the columns' limits alone, how many digits that takes: 4 for the speed, 7 for its square, 2 for a column's square. It also proves that no double is infinite.
A variance is `n·Σx² − (Σx)²` in big integers, so nothing cancels. A minimum or maximum is the fold of an ordinal, which numbers the doubles in their order.

The cutter binds DuckDB's JSON once into a `Formula` (`FormulaBinder`), and the aggregate into a `FormulaAggregate`. If that fails, or the part would have over 32 totals, or the token has no room,
or the fleet has not confirmed 0.4, it cuts the query as before. DuckDB's `corr` and `regr_slope` are NaN for a constant column, which passes `> 0.5`, so the outer SQL puts that NaN back.

`arg_max`, `arg_min` and `mode` without GROUP BY become a subquery with `LIMIT 1` (`TopRowAggregate`).

## Bytes

By `bin/skycube trial --sites 3` at 200,000 records a second, with every final compared with DuckDB's over the records, and `violations 0` wherever a run ended. Figures are kB a site-minute, up and down.
The first two rows are of the third minute (`--minutes 3 --case s0:squeeze=1@120+60`, seeds 201 to 203). The last is of the second minute of two (seeds 102, 202 and 203).

| query | before | target | three seeds | whole run | hubs' link | limit, by estimate | skew 0.7 | a real log |
| --- | ---: | ---: | --- | --- | --- | --- | ---: | ---: |
| the speed by region | 19,134 | 20 | 7, 7, 6 | 21, 21, 20 | 3 | 0.2; the rest is an idle link's | 7 | 7 |
| `stddev` by domain, bounded | 11,614 | 500 | **545, 540, 538** | 1,823, 1,815, 1,809 | 534 to 541 | about 370, once a minute | 570 | 8 |
| `arg_max(path, latency_us)` | every path | 100 | 24, 12, 41 | 54, 372, 96 | 20, 8, 37 | under 1 | 8, at a tenth of the rate | 7 |

- **The variance misses its target by 8%.** A minute has 63,000 cells of 68 bits, for 50,000 domains. A sum of squares has twice the digits of a sum, and the codec predicts it only from the count.
- The run of seed 102 was stopped during a later query, before it printed its violations. The three seeds of `arg_max` came before the last change below.
- The real log has 55,460 lines and 19 hosts, and was played at 5,000 records a second. Its values repeat, so the earlier parts took only 57, 11 and 56.

## Time

One thread's CPU time for a million records, the best of up to four, on a busy machine. The hub's is for making all rows of the part once.

| part | site, ns a record | hub, ms |
| --- | ---: | ---: |
| `avg(bytes)`, for comparison | 13 | 0.2 |
| the speed: before; after | 329; 51 | 2,066; 0.3 |
| `avg(latency_us)` by domain, for comparison | 52 | 54 |
| its `stddev`: before; after | 344; 67 | 2,585; 72 |

One run had two real sites and two hubs on three cores, at about 2,000 records a second each. Three windows of all three queries, with `corr` and a median too, were at most 5.1 s stale,
were final at both hubs within 5.6 s, and equalled DuckDB's. Nothing was run on real processes at the full rate.

## What failed

These figures are from two sites at 8,000 new records a second.

- **Top lists by an ordinal do not prune.** Sites pick their largest groups only to within an eighth, and the hub asks for caps of half the first row's value at most. Ordinals differ in their last bits.
  An exact search for the limit at the hub left `arg_min` at 422 kB and `max(path)` at 597, and was taken out.
- So `arg_min`, and `arg_max` of a double, first sort by an integer in proportion to the rank or to its reciprocal. That alone gave 138 and 9 kB.
  The hub also kept a cap on a maximum within the gap between the leaders, as it must for a sum. Without that, `arg_min` takes 9.
- **`max(path)` still sends every path.** A number made of a text's first ten characters is such an ordinal, and cost 10,634 kB at the full rate. It needs sites that send their first keys, and a cap on keys.
- **A top list by a formula's sum does not prune:** 1,375 kB for the top 100 domains. No single digit rules a group out.
- **Percentiles of doubles still send their values.** A histogram holds 40 bits. Rounding to those gives ten digits and bounds a binade wide, so it would be neither exact nor of use while open.
  It needs buckets that differ by distribution. Formulas of whole numbers up to 2^40 have histograms now.
