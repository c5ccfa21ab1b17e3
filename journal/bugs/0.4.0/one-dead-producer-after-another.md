# Silence ended a page when one dead producer followed another

Area: alerts.

**The fault.** A site worked out since when its overdue producers had been silent from its marks, which are only counts. A silent producer holds the seal where the last mark ends, so a change of producers leaves no gap in them.
Two everyday cases then passed for the old death, and the page of an incident in which a producer had died was ended:

- An old dead lease is ended, or resumed, while the site waits for a newly dead one.
- A dead producer comes back for a few seconds, sends its errors, and dies again.

**The fix.** The time comes from the overdue leases themselves. That alone leaves a race: after the wait, the marked windows can reach a hub before the new time does.
So a report now names the seal for which it holds, and explains no later window. A rule keeps its three newest windows that lack an explanation, and judges them again when one comes.

**Cost.** While a site has an overdue producer, it reports at each seal to both hubs: about 20 bytes each in 5 s. A marked window ends a page about a second later. Judging again only at the next answer was too slow for two seeds of `RowAlertsUnderFaultsTest`, so the report wakes the rule.

**Not chosen.** Trusting a report for some seconds beyond its seal: windows can be 5 s long. Storing the time in the marks: it changes the checkpoint, and finals would still not have it.

**Tests.** `DeadProducerPagesTest`, of which three cases in four failed before, and `AbsentSitesTest`. `SilentProducersTest` went with the method that it tested.
