# A hub did not copy the final that its reader had seen

Area: the hub.

**Found** by `simulate --operators --absences --seeds 107034`. A reader had a final from one hub, and passed its revision to the other as `after`. It got 503 for over 15 s,
although the hubs were in touch. Nothing was lost or wrong.

**Cause.** The first hub's claim was granted just before a vote on the fleet began. That vote could not end while a site was away, so the second hub could not make the final itself.
It asks the other hub only from 30 s after a window's end, and then in pauses that double up to 320 s. A reader did not change that.

**Fix.** A reader who brings a final's revision makes the hub ask 4 s later, whatever the pause (`PeerFinalInquiry`). Asking at once would send a copy across whenever a reader changes hub
in the moment between the two hubs' own finals. Tests: `FinalForReaderTest`, and that seed in `RandomAbsencesTest`.

## The judge's own fault

Seeds 7056, 107017 and 207020, and 107034 at an earlier commit, said "is healthy, but missing". In each, a new region was proposed, and the vote could not end while a site was away.
[The manual](../../../docs/fleet.md#regions) says that answers by region then name the sites that depend on it as missing. `AnswerDeadlineCheck` had that excuse for freshness, and lacked it for this check.
Both now use the same one. It needs a proposal that was seen on the network, and ends 20 s after the vote has become possible (`RegionDoubtTrackerTest`).
