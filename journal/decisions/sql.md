# Parsing the dialect, and evaluating it over bounds

Area: the hub.

Figures are from single runs on a shared 32-core machine, so only their proportions mean much.

## Which parser

Every hub and every site compiles every query, sites in heaps as small as 256 MB, and the text comes from outside. A
throw-away program gave each candidate 400 queries in a cold JVM with `-Xmx256m`, then four awkward ones.

| | JSqlParser 5.4 | trino-parser 484 | Calcite 1.42 | ANTLR 4.13, our grammar |
| --- | --- | --- | --- | --- |
| jars | 2 MB | 5 MB | 28 MB | 0.3 MB |
| 400 queries, cold | 1,199 ms | 466 ms | 557 ms | 409 ms, compiling included |
| `percentile_disc(…) WITHIN GROUP (…) FILTER (…)` | refused | refused | parsed | parsed |
| `AS value` | parsed | parsed | refused: reserved | parsed |
| message for a missing operand | 4 lines, wrong token | 1 line | 180 lines | 1 line |
| 5,000 nested parentheses | stopped by us at 25 s | out of memory in 6 s | error with no message | error with a place |

We had expected to take Trino's, for its messages and its tidy tree. It fails on a clause of the contract, as does
JSqlParser. Calcite would do, at ninety times the size and with messages that we would have had to replace. All three
accept far more than we support, so each would need a list of everything to refuse, where one forgotten entry is a
silently wrong answer. With a one-page grammar, refusal is the default. The price is that we own the grammar, and that a
JOIN gets "not supported" from a list of words rather than from understanding.

## Bounds in doubles, answers in exact numbers

A sum of bytes can pass 2^53, where doubles skip integers, and DuckDB's decimals are exact. `BigDecimal` for every group
would allocate per row. So a term has two evaluators. Intervals of doubles decide nearly everything, with ends moved
outward only past 2^53. Exact arithmetic runs for the rows on a page, and for a comparison that the intervals cannot
decide although its totals are exact. Floating operations need no outward rounding at all: the truth is computed with
the same rounding, and rounding keeps order. That is what lets "0 errors of an uncertain count" be exactly 0.

LIMIT uses one total order in which each group has a best and a worst place, with the key as the last term. A group is
out when its best place follows the LIMIT-th worst, and sure when its worst precedes the (LIMIT + 1)-th best. Ties at the
boundary need no special case, and an unseen group simply wins every tie.

Milliseconds, best of several runs, for `hits, error_rate` by domain with skewed counts, all bounded:

| | 50,000 groups | 2,500,000 groups |
| --- | ---: | ---: |
| top 100 | 2.2 | 109 |
| HAVING on a count and a ratio, first page | 4.6 | 70 |
| all groups, first page of 1,000 | 3.2 | 55 |
| all groups, second page (sorts them all, once) | 18 | 2,025 |

## What the tests found

`bin/mvn test -pl sql -am -Dtest=AgainstDuckDbTest -Dseeds=200` compares 12,000 random queries with DuckDB, each exact
and at four nested degrees of blur.

- `WHERE site = 'gru' OR status BETWEEN 500 AND 300` counted every site. Normalizing dropped the empty range, so the
  test of the site left the view, while coverage still went by the text, where the range was "unknown". Both now go by
  the normal form. Its first symptom was a percentile in DESC order, and we first blamed DuckDB.
- `ceil(p * n)` in doubles is wrong: 0.55 of 100 values gives the 56th, and DuckDB the 55th. Close calls are redone in
  decimals. DuckDB itself gives the 56th for `0.55e0`, so a fraction with an exponent is refused.
- DuckDB's `percentile_disc(0) … DESC` is the least value, not the greatest. The contract says DuckDB, so ours is too.

Jazzer ran 6,928,249 inputs through compiling and evaluating in ten minutes, and found nothing
(`JAZZER_FUZZ=1 bin/mvn test -pl sql -am -Dtest=FrontEndFuzzTest`).
