# A restarted hub repeated a page that the other had ended

Area: alerts.

**Found by** [an independent check of parked windows](../../runs/check-of-parking.md).

**Cause.** A hub that has missed windows ends a page only once a new window confirms it. A second site that goes away delays that window by up to 15 s, which is also the hub's grace period.
The page was then renewed. Only a receiver that lists its alerts could stop that, and the simulator's does not.

**Fix.** A page is not renewed while a missed window has proved it over, and no later one has had its row.

**Test.** `RestartedHubPagesTest`. Two of nine timings failed before, and none of them or of 36 more after.
