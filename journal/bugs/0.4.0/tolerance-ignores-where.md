# A tolerance went by all sites, although WHERE left only some

Area: alerts.

**Found** by an independent test of alerts and tokens (`tolerance-ignores-where`). A site with 10% of all records and 88% of Europe's was tolerated at 20%, in rules and questions about Europe. And a rule over `answers.NAME WHERE region = 'asia'` waited for a European site.

**Cause.** An answer names fewer sites only if a part's own WHERE rules them out. A condition that the hub tests, such as `region ILIKE 'eu%'` or any over answers, left them all.

**Fix.** [The query's conditions are run over a table of the fleet's places](../../decisions/sites-in-a-row.md). A rule gets its answers without the sites that fail them, and the port goes by the same. Where that cannot be worked out, nothing is tolerated.

**Cost.** A rule that names a site or region is parsed once more for each change of the fleet's places, and a statement at the port whenever it lacks a site. Some rules that did without a site now wait for it: those whose reads leave different sites, or whose HAVING has a FILTER on a place.

**Tests.** `SiteScopeTest`, `RegionalRulesTest`, `PostgresCoverageTest`.
