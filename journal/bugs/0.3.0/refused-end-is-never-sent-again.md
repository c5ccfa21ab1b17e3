# An end that got a 400 was never sent again

Area: alerts.

**How it showed.** In an independent test of alerts, a proxy replied 400 for a while. A page that was resolved meanwhile lasted its hour.

**Cause.** A batch that got 400 or 422 counted as delivered, so that one invalid alert would hold up no other. Firing pages are renewed anyway, but an end is sent once.

**Fix.** A refused end goes again with the renewals, every 30 s, until the page would have lapsed.

**Test.** `AlertOutboxTest.aRefusedEndGoesAgainWithTheRenewalsUntilThePageHasLapsed`.
