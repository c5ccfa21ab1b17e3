# The dashboard charted false dips, and failed on old ranges

Area: clients and tests.

**Found by** two outside scripts.

**How it showed.** A steady 10 requests a second were charted as 1.2, 10, 10 and 1.3. On a range that began where the records had expired, every panel was an error.

**Cause.** The statements used Grafana's range as it came. A part of a step was divided by the whole step, and the roll-up has only whole minutes and hours.

**Fix.** A chart takes only the whole steps within the range that are sealed. Its step is at least a minute if the range begins over 23 hours ago, and an hour beyond six days.
Totals and top lists widen the range to whole minutes or hours, and a new panel shows what they cover. Narrowing it would have passed a part off as the whole.
Percentiles and log lines need the records, so those two panels keep to the last 23 hours, and their titles say so.

**Cost.** The newest point comes a step later. The ages are those of the default retention, and are written into each statement.

**Test.** `DashboardTest`.
