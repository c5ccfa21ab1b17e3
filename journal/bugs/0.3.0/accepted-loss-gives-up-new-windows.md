# Accepting a loss made windows 410 that began after the restore

Area: clients and tests.

**Found** by an independent test of restores. Release 0.2 has it too.

**How it showed.** A restored site was refused, and went on saving. One hub rebooted, and the loss was accepted. All windows up to that reboot were 410.

**Cause.** The restored site has forgotten its votes. If the other voters in reach are no quorum, all that had ended at a hub's last reboot counts as claimed.

**A fix that was undone.** The assumed claim ended at the restored site's start, unless the hub had heard a later seal. The tester's script passed.
But a review found two histories in which the other hub has a later final, and then loses its disk: the restored machines' clocks are slow, or the old machines still run.
That window would be made anew with other rows. The time at which this hub first refused the site would cover only the first. A 410 is the lesser harm.

**Fix, for three sites or more.** A loss waits for a quorum of sound voters, where the fleet has one. The hub does not propose it while they are out of reach.
If one falls silent during the vote, the ballot decides a version that changes nothing, so finals go on. No rule about claims has changed, so no second final can come of it.

The wait always names absent sites. It ends when enough of them are back, or are written off. That write-off still gives up the windows.
There is no wait if a known claim covers all that would be assumed, which is the usual case: finals were made after the hubs' last reboot.

Leaving the restored site out of the ballot's quorum was considered, and not built. A voter that left in mid-vote would then have kept the version fenced.

**Cost.** After a hub's reboot, a restored site stays refused for as long as those other sites are away.

**What remains.** With one or two sites, or with most sites restored together, no sound quorum exists. Nothing then proves when the lost history ended.
The hub that did not reboot cannot prove it either. The other may have heard the old machines again just before its reboot, and needs nobody's consent to count them.
To demand that consent would close the case, but a site that returns to its right folders would then wait for both hubs. That was not built.

**On real processes,** with three sites and one away, `accept-loss` was refused three times and named that site. Once it was back the loss was accepted, and all eight answers were final and right.

**Tests.** In `WindowsSparedByAWriteOffTest`, `aLossWaitsForTheSitesThatKnowWhichWindowsWereClaimed` and `aLossWaitsForASiteThatKnowsTheClaimsAndOnlySeemsInReachWhenTheVoteBegins` failed without the fix.
`anAcceptedLossSparesTheWindowsThatEndedAfterTheRestore` has one site, and is expected to fail.
