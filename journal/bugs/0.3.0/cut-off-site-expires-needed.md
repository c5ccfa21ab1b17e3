# A site that heard no hub expired records that a query needed

Area: clients and tests.

**Found** by an independent test of the core, on real processes.

**How it showed.** A window was 410 for good, though its query's `since` had been well within the retention. Either the query was added while the site was cut off, or a former leader led again during an outage.

**Cause.** A leader expired all that was older than the hubs' last word, however old that word was. It even outlived the node's term.

**Fix.** A site expires nothing unless a hub in reach says that it has every query. Retained totals already had that rule.
Reading the hub's side showed a gap there too: it could say so up to a second before its need included a query that it had just learnt. A new query now counts at once.

**Cost.** The disks of a site that is cut off grow from the cut on, where they used to stay level for one retention. So do those of all sites while a hub and a site are away together.

**Tests.** `LongAbsenceTest.aSiteThatIsCutOffKeepsWhatItHadForAQueryWithAnEarlySince`, and the one after it.
