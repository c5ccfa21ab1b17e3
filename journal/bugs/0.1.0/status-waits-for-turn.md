# Health, metrics and status waited for the hub's thread

Area: floods and overload.

**How it showed.** In a flood at every site, a hub's `/health`, `/metrics` and `/v1/status` took over the promised second.
The independent check of the promises found it.

**Cause.** Each put a question to the hub's one thread, behind all frames that had arrived. In a flood on busy cores a turn of
that thread takes seconds. Only a turn of over 5 s counted as a stall, and was answered at once.

**Fix.** `/health` reads two fields that any thread may read. The other two wait a quarter of a second for a new reading, and
are otherwise given the last one. `HubMonitor` takes a reading of the status every 2 s, so the last is never much older than a turn.

**Cost.** One reading every 2 s; not measured. Under overload the figures can be some seconds old, and a query's
`bytes_per_minute` is that of the scrape before.

**Test.** `StalledHubTest.itsHealthMetricsAndStatusDoNotWaitForALongTurnOfItsThread`.
