# A hub with a stalled disk looked alive

Area: the hub.

**How it showed.** While its syncs stalled, a hub went on giving frozen answers with no site missing, 40 s after the site had died.
Its streams sent heartbeats, so no reader changed hub, and `/health` hung. The independent check of the promises found it.

**Cause.** Answers at hand and heartbeats are served without the hub's thread, and only that thread aged them.

**Fix.** Once that thread has stood still for 5 s, `/health`, the status and reads of windows are 503 at once, and streams end
(`Desk.requireRunning`). Other requests wait up to 15 s for the hub to go on and catch up.

**A first attempt** refused those at once too. On starved cores a new hub then refused its first `PUT`, just after `/health` had been 200.

**Cost.** A hub that is so overloaded that one turn takes 5 s also refuses meanwhile. A request that comes in those first 5 s
still waits for the thread, `/health` too.

**Tests.** `StalledHubTest`, and `EventStreamTest.aStreamEndsInsteadOfSendingHeartbeatsForAHubThatStandsStill`.
