# Rows with equal labels made one alert

Area: clients and tests.

**Found by** an independent test of alerts.

**How it showed.** Two sides of a UNION ALL gave a row for one domain. The second incident sent no page.

**Cause.** An alert was known by its group columns alone.

**Fix.** The second such row gets the label `row="2"`, and so on. Sure rows are numbered first, so the n-th alert fires while n rows are true, in any order.
At the cap of 1,000, numbered rows give way to the first row of any other group: at first, one group's rows could take all the room.
To refuse such rules would have broken some that release 0.2 took.

**Cost.** Rows are numbered only once format 9 is confirmed, since a hub of release 0.2 could not end their pages.

**Tests.** `RuleStateTest.theyGiveWayToTheFirstRowOfAnyOtherGroup` and the tests around it.
