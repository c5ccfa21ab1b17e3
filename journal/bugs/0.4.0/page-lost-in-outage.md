# An incident within an outage of Alertmanager paged nobody

Area: alerts.

**Found by** reading the manual, and then the script `outage-of-alertmanager-loses-page`.

**How it showed.** An alert fired and ended during 38 s of 503. The receiver then got it only as ended.

**Cause.** `AlertOutbox` ended a page whether or not any receiver had taken it.

**Fix.** A page waits until some receiver has taken it, also through a restart, and then lasts 35 s. It is let go if the other hub reports the pages of its windows as delivered, and was there when it began.
The first version lacked that last condition. But a hub that comes later leaves those windows to this one, and reports them all the same.

**Cost.** Up to 1,000 resolved pages of a rule stay in memory, for a day at most. A hub that alone reaches no Alertmanager can later repeat an alert about a site, since hubs report nothing of those.

**Tests.** `AlertOutboxTest.aPageThatFiresAndEndsDuringAnOutageIsSentAfterwardsAndLastsLongEnoughToBePassedOn` and the three after it.
