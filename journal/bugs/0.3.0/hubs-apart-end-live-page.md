# Hubs that were apart ended a live page

Area: alerts.

**How it showed.** The manual admitted it as a limit. Each hub hears another site, and a rule is true at both. One site recovers, so its hub ends the page. The other hub's next renewal brings it back.

**Cause.** Alertmanager believes whichever hub spoke last, and a hub cannot tell a dead twin from one that is cut off.

| option | verdict |
| --- | --- |
| End nothing while a site and the other hub are unheard | A data centre that takes a hub and a site along would leave every page open for an hour |
| Shorten the page's lease to 45 s, so that only the twin's renewals keep it | Not tried. It needs Alertmanager to prefer the earlier of two future ends, which its API does not promise |
| **Stop renewing, and read from Alertmanager whether anybody else renews** | Chosen. Both hubs reach it, or there is no conflict |

A hub that was cut off left out every renewal that fell due between two true windows. The first fix renewed with each new true window. An independent test broke that with a row that came 80 s into each window.
Now a hub leaves out renewals only for an alert whose own sites it lacks (`AlertOutboxTest.itGoesOnRenewingAPageWhoseOwnSitesItHears`).

**Cost.** While a site and the other hub are both unheard, an end comes a minute later. If Alertmanager does not list its alerts, the page ends after that minute.

**Tests.** `AlertOutboxTest.hubsThatAreApartAndHearDifferentSitesPageOnce`. `AlertChecks` reads the list of a real Alertmanager.

The opposite fault, a page that comes back, [has its own entry](hub-behind-revives-page.md).
