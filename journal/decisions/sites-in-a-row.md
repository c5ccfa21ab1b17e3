# Which sites can be in a row

Area: alerts.

**The problem.** A tolerance is a share of the sites that can be in a row. The hub knew those only from a WHERE in the sites' dialect.

| option | verdict |
| --- | --- |
| Translate more spellings into the dialect | It never ends, and does nothing for answers or `system.sites` |
| Tolerate nothing whenever the outer SQL sees a site | Every dashboard by region would stop with one site, and regional rules would still wait for other regions |
| Store a condition with the cut | Sites and regions come later, sources are edited, and stored rules would lack it |
| **Have DuckDB run the conditions over the fleet's places** | Chosen. It needs no stored format, and any spelling works |

`LocationTracer` follows `site` and `region` through subqueries, WITH, lookups and the columns of a source. A condition that needs only those and lookups is run for each place. Within AND and OR, a term about other columns counts as true.
Any other condition that depends on a place leaves the scope in doubt, and then nothing is tolerated. That includes one above a LIMIT or a window function, where other sites' rows decide too.

Only rules and the port go by it. Other readers get the answer with all its sites, so no final changes, and a window still becomes final only with all of them.

**Tests.** `SiteScopeTest`, `RegionalRulesTest`.
