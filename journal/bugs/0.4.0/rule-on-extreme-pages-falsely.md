# A rule on a maximum or minimum paged on a window's first records

Area: alerts.

**Found by** an outside script.

**How it showed.** `max(bytes) < 1000`, `min(status) >= 500` and `min(bytes) = max(bytes)` fired within 3 s, and no final had a row.

**Cause.** [`Growth`](../../decisions/one-upper-limit-rule.md) took an extreme for a steady value, like a mean. But a maximum only rises, and a minimum only falls.

**Fix.** Each branch of a value has an `ExtremeDrift`, which arithmetic carries by the operands' signs. A comparison that the drift can end makes the rule wait for complete windows.
An extreme of a few constants, such as `bool_or` or `max(CASE … THEN 1 ELSE 0 END)`, is a choice among them, so `= 1` still pages at once.
A rule with outer SQL stores its verdict, so one that release 0.3 has cut is cut again when a hub loads it.

| the same mistake | now |
| --- | --- |
| `arg_max`, `first`, `last`, `any_value` | unknown, so the rule waits, unless the group's keys fix the value |
| `bool_and`, and percentiles of 0 and 1 | extremes |
| `coalesce`, `greatest` or `least` over an extreme that is still null | its first record can change the result |
| a division by a minimum | the minimum can fall to 0, and the quotient is then null |
| `max(ts) - max(ts) FILTER (…)` | both sides had the same degree, so it passed for a ratio |
| LIMIT, DISTINCT ON or a window function ordered by an extreme, also behind a key | another group's record can displace the row |
| `min(n)` over groups | a new group begins with one record |
| `count(x)` and `IS NOT NULL` of a CASE, `count(DISTINCT x)` of a changing value, a cast to text | they can fall |

`bit_and`, `list` and the other unlisted aggregates were unknown already. `mode` and `stddev` describe all records, as a median does, and are still judged at once.

| option | verdict |
| --- | --- |
| Make every condition on an extreme wait | `max(latency_us) > 5000` must page at once, also while a site is missing |
| Give a maximum a small degree, and a minimum a negative one | `max(x) > 0.5 * max(y)` would pass for a ratio |
| Judge `ORDER BY max(x) DESC LIMIT 5` at once, like a top list of counts | One record can displace a row for good, whereas more of the same traffic leaves a top list of counts as it is |

**What the random test found.** It makes conditions from 21 extremes and 13 formulas. For each that is judged at once, DuckDB looks through 300 growing windows for one in which it holds and then ends.
The first version failed 2 of 1,500 conditions, both on `max(CASE … THEN 1 ELSE 0 END)`. The sites' dialect spells that as `greatest` of two constants that are null until a count is positive.
Such a constant now counts as an extreme, and 3,000 conditions pass.

**Cost.** The rules above page only after their window's end, and not while a site is missing. A few wait although they need not: `min(x) <> max(x)`, `max(x) / (min(x) + 1) > 10`, and
`count(*) > max(quota)` of a lookup that is not joined by the group's keys. At each start, a hub cuts each older rule with outer SQL once more.

An independent test then got a false page from `GROUP BY status ORDER BY status LIMIT 1`, which spells a minimum. So a sort by a number that is a key now counts as one by an extreme.

**Left as it was.** A LIMIT or rank that is ordered by texts or times that are keys, or by a falling count, is judged at once, although a new group can displace a row. `ORDER BY domain LIMIT 100` is meant as a cap, and must page while a site is missing.

**Tests.** `RulesOnExtremesTest`, `OldCutCheckTest.aRuleOnAnExtremeThatRelease03HasStoredWaitsForCompleteWindows`, and the second set of rules in `AlertsUnderFaultsTest`.
