# 32 changes of leader ended the wait after a site's restore

Area: the hub.

**How it showed.** A site was put back to copies of its folders while the hubs were away in turn. The hub that ran rightly kept that
site's finals open. After 32 changes of the site's leader it made them, with 0 where the other hub had 100. The second independent
check of the fixes found it.

**Cause.** The only trace of a restore is a mark on one epoch, and a site sent only its newest 32. A hub that had been away for all of
them also took the restored log for the one that it knew, and merged the two histories.

**Fix.** A site also sends every older epoch that is marked (`LogHistory.abridged`), and its own list of 1,000 drops unmarked ones
first. A hub whose last epoch lies in a gap compares its position with the epoch that follows the gap.

**Not chosen.** Storing the wait at the hub. That does not help a hub which was away for all 32, or has lost its disk.

**Cost.** About 25 bytes at the start of each chain for each reboot of a whole site. The link protocol's version rises; no stored format
changes.

**Tests.** `DataLossTest.theWaitForTheOtherHubOutlastsManyElections` and `hubsThatWereAwayForAllThoseElectionsStillNoticeTheRestore`,
and `KnownLogTest` for more than 1,000 epochs.
