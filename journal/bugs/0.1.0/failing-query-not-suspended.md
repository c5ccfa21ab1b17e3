# A query whose evaluation failed was never suspended

Area: floods and overload.

**How it showed.** It takes another bug, which the tests plant. The window was 503 and was tried every 2.5 s for good. Only the
log said why, and the sites kept all data from that window on until the query was deleted. The list of promises showed the gap.

**Cause.** A hub counted no failures. What it told the sites to keep began at the oldest window that was not final.

**Fix.** A window whose evaluation or merge has failed for a minute is suspended (`FailureStreak`). It no longer counts in what
the sites must keep, its query's `state` gives the reason, and `lacking_windows` names it. The pauses between tries double, up to
ten minutes. A success or the other hub's final ends the suspension, and a window that outlives `retention.finals` is given up.
A query that the hub cannot compile says so in its `state` too.

**Cost.** The records of a suspended window can expire, as promised, and it then never becomes final. A restart forgets the
suspension, and finds it again in a minute. Totals that a hub fails to *apply* are fetched again without end, as before.

**Tests.** In `WindowFailureTest`, `aWindowThatNoHubCanEvaluateKeepsNoRecordsFromExpiring` and the two on suspension.
`HubMemoryTest.aQueryWhoseMergeGoesOnFailingIsSuspendedUntilAMergeSucceeds`.
