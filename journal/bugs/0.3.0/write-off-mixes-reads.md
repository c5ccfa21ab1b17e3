# A write-off between the finals of two parts

Area: SQL.

**Found by** an independent test of the hubs.

**How it showed.** A query read `requests` twice. One read was final when a site was written off, and the other became final afterwards.
The answer said 2 errors in 120 hits, exact and final, with the site both in `sites` and in `written_off`. The truth was 102 in 120, or 2 in 20.
`accept-loss` did the same.

**Cause.** Hubs store finals by each part's plan. `CombinedPartCoverage` compared neither the parts' write-offs nor the positions of complete sites.

**Fix.** Such parts have *two histories* of the site, and give no rows. Once all are final, the outdated ones are asked for again as one-time questions.
A term such as `site <> '~3fa9'` gives them the same view and another plan. It is a digest of the two histories, so both hubs ask for the same plan,
and the claims and copies of ordinary finals keep their answers equal.

**Options.**

| option | why not |
| --- | --- |
| Refuse the window | the promise is that windows become final after a write-off |
| Subtract the site from the old final | a final keeps no totals by site |
| Make the parts of a query final together | plans are shared between queries, and a query with `since` meets finals from before it existed |
| Key the new plan by the fleet's version | a later change would then change a final |

**Cost.** The sites read such a window once more. Until then it has no rows, and `after` is 503. If they no longer have it, it is 410.

**Hubs of two releases** were tried on real processes. The hub of 0.2.0 gave 2 errors in 120 and the new one 2 in 20, so their finals differed. After its upgrade the
first gave 2 in 20 too, as did two hubs that had both answered under 0.2.0. So the old release's bug lasts only while it runs. The new hub could agree with it only by being wrong.

**Tests.** `WholeAnswersTest.aWriteOffBetweenTheFinalsOfTwoPartsTakesTheSiteOutOfBoth` and `aLossBetweenTheFinalsOfTwoPartsTakesItsRecordsOutOfBoth`.
