# A hub that is cut off can revive a page

Area: alerts.

This was [a known issue](../0.3.0/hub-behind-revives-page.md#what-remains). We checked the argument that it has no fix, and it stands.

**The argument.** West hears neither the alert's site nor east, and finds its page gone from an Alertmanager that has just restarted. Either east has ended the page,
or east is dead and the Alertmanager has forgotten a page that is still true. West sees the same in both cases. It must send the page in the second, since silence must never end an alert.

| way out | why it fails |
| --- | --- |
| The hubs or the sites replicate the verdict | West may hear none of them |
| East repeats its end | Alertmanager lists no ended alerts, so west still cannot read it, and the page would flap |
| East keeps a marker alert alive | Users would be paged for it unless they route it away, and it is gone too if east dies after the end |
| East stores the end as a silence, which outlasts a restart | It would mute the next true page, and needs an Alertmanager with a disk |

**Safeguard.** Such a page has the annotation `unconfirmed`. It is set on every page whose newest true window has ended while its hub hears neither one of its sites nor the other hub.
The first renewal after the hub hears either again is without it.

**Cost.** A page that is still true has the annotation too. It changes no label, so it notifies nobody anew.

**Tests.** `TwoOutboxesTest.aCutOffHubThatCannotTellAnEndedPageFromAForgottenOneSendsItAsUnconfirmed` and `aPageIsConfirmedAgainOnceItsHubHearsItsSites`.
