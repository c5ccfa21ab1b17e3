# A hub whose disk hung looked alive

**How it showed.** While a hub's syncs hung, it went on giving a followed answer, frozen and with no site missing. Its streams kept
their heartbeats, and `/health` took 20 s to fail. The independent check of the promises found it.

**Cause.** Those replies come from the requests' own threads, and only the stuck thread aged them.

**Fix.** The hub publishes when its thread last ran. After 5 s every request is 503 at once, `/metrics` says that it does not serve, and
streams send no heartbeat. When the thread runs again, the hub [catches up](hub-answers-too-soon.md) as after a pause.

**Cost.** A request that comes over 5 s into a long turn is refused, where it used to wait. One that comes earlier still waits.

**Tests.** `ReturningHubTest.aFollowedAnswerIsNotAtHandAfterAPause`, `EventStreamTest`.
