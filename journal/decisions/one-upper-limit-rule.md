# One rule for what an upper limit is

Area: SQL.

**Found by** an independent test of alerts.

**How it showed.** `coalesce(sum(bytes), 0) < 2000000` paged on a window's first records. `countif(status < 500) / greatest(count(*), 1) < 0.9` waited for the window's end.
`countif(status >= 500) > 0.1 * count(*)` never paged while a site was down, if the rule also had a lookup or a `printf`.

**Cause.** Two detectors decided whether a rule must wait for complete windows. The one for plans took every term that it did not know for a steady one.
The one for outer SQL had no degrees, matched columns by name alone, and took unknown aggregates for steady ones.

**Fix.** `Growth` has the only rules. `PlanGrowth` translates a plan into it by a switch that the compiler checks. `QueryGrowth` translates DuckDB's tree, with the names traced by `ColumnLineage`.
What neither knows is unknown, and the rule then waits. A CASE keeps its branches apart, since `CASE WHEN hits > 50 THEN rate ELSE 0 END > 0.1` is no upper limit, and the same with `< 0.1` is one.
`max(ts)` grows, and an aggregate is null only for want of records.

A second independent test, and [the table of rules](../runs/pages-of-each-rule.md), found mistakes in both directions.

| rule | what happened | fix |
| --- | --- | --- |
| `sum(n) < sum(floor)` over groups, `count(*) < 100 * count(DISTINCT site)` | a false page | groups and sites grow more slowly than records |
| `n < 0.5 * lag(n)`, or `avg(n) OVER ()` | a false page | a row's own total outgrows a value of other rows |
| a share by a join of two reads | a false page with a site cut off | a total by more keys outgrows one by fewer |
| `sqrt`, `ln`, and `max(x) IS NULL` of a lookup's column | no page with a site down | they are translated |
| a low ratio of `countif` without GROUP BY | the same | the dialect spells its null as `nullif(0, 0)`, whose dead branch had counted as a 0 |

`count(DISTINCT path) / count(*) > 0.9` has the form of the first row, and is true of a window's first records. We left it a ratio: it is how a flood is detected, and must page while a site is down.

A third test showed that these degrees made true ratios wait: errors by site over totals by region and site, and failing groups over `count(DISTINCT)` of their key. Both sides now grow alike.
`count(*) / sum(n) > 0.5` over groups [became a ratio later](../bugs/0.3.0/rules-that-waited.md). The rule on a lookup's null also had to be narrowed to lookups that are joined by the groups.

**Option not taken.** A single translator would need DuckDB's tree for every rule. A plain rule is compiled without a child process, and should stay so.

**Cost.** A rule on an aggregate of which nothing is known, such as `len(list(…))`, now waits for complete windows.

**Test.** `RuleTraitsTest`, which puts each condition to both translators.
