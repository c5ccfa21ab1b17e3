# Rules and questions while a site is away

Area: alerts.

**The problem.** At 300 sites, one is away a quarter of the time, and some edge server is always dead. Outside scripts on three sites showed what followed.

| with one site away, or one producer dead | before | now |
| --- | --- | --- |
| another site's traffic collapses, under a rule by site | paged after 90 s, at the return | after 15 s |
| another site's page, after its recovery | outlasted eight empty finals | ended after 17 s |
| a one-time question | 10.1 s, and 8 of 24 refused | 2.1 s, and none refused |

Each figure is of one run on three shared cores.

## Which sites a row has

`site` and `region` are the only columns that tell it. For a plan they are its keys. For outer SQL the stored cut does not say it, so the hub traces the
column when it loads the rule. Adding it to the cut would have been a change of format, and would have left out the rules that exist.

A row that is there for want of records, under a LIMIT or a window function, still waits for all sites: the absent one's row could take its place.

**Not done:** letting a site off that had no records in the row. Finals do not say which sites had none, so a hub that reads a stored final would
hold a page that the other has ended. Asking the ledger for each row's sites has the same flaw.

Judging one answer of 300 sites, 30 of them missing, takes 4 µs of CPU for a rule without alerts, 45 µs with one alert or a tolerance, and 93 µs for a rule by site with an upper limit
(one warm loop of 10,000). So 2,000 rules of the dearest kind, each revised every 5 s, take 4% of one worker's core.

## Shares

| option | verdict |
| --- | --- |
| a hidden standing query by site | Durable and equal at both hubs, but a special case in the catalog's listings, quotas and deletions. Its finals wait for the very site that is away |
| a one-time question every half minute | No new format, but every site would log two catalog entries and read an hour each time |
| a count in the site's log | The checkpoint's format would change, for a figure that need not be exact |
| **each node counts what it hears, and the leader reports a rate** | Chosen. About 12 bytes from a site every 20 s, to the hubs in turn, and about 20 more between the hubs |

Seeds in which a site died 10 to 26 s after its start showed that its first report could say 0, from before its producers had connected. It was then tolerated with half of the records.
A node now counts for 20 s before it reports, and reports at once when its rate has risen by a quarter.

A node that has restarted has counted less than an hour. The hub then lets its earlier rate stand for the rest of the hour.

Comparing an absent site's last rate with the others' present rates is wrong by day and night: a site that left at night would shrink to nothing by noon, and be
tolerated. Freezing its share of the whole fleet is wrong in the same way for a region. So the hub keeps all sites' rates beside each site that has stopped reporting, about 3 kB at 300 sites.

The hubs' figures can differ by one report, so at the very edge of a tolerance one hub can judge a window that the other does not. The outbox treats that
as it treats a hub that is behind.

## Dead producers

An answer has only a count of silent producers for each site, so something must say when they last sent.

**First try:** each alert stored the count that its rule had seen before the first true answer, and a window with more resolved nothing. It passed the outside script.
A seed with a dead producer then left a page standing after a clean window. The rule had begun while the producer's site was away, and so first saw the count together with the
site's backlog. Trusting that first count is no cure, since a producer's last errors and its silence come together in just the same way.

**Chosen:** the site says it. Its marks already show since when its seals have passed over that many producers, and it adds that time to its rate. A marked window ends an alert if
that time is before the alert's first window. The hub's rules keep no state for it, so both hubs decide alike, also after a restart.
The marks proved too little for that, and [the leases give the time now](../bugs/0.4.0/one-dead-producer-after-another.md). The price is a window's length: with windows of an hour, a producer that died at five past holds an incident that began at twenty to.

## The dashboard

Its list of sites came from the records, so it failed with the rest. With a tolerance on its token it would still fail for a large site, or for a chart of one region.
It now lists the sites in reach from `system.sites`, and one panel names the others, so it needs no tolerance.

DuckDB has a catalog named `system`, and calls any schema of that name ambiguous. `SystemSchema` respells it at the places that the parser gives.
