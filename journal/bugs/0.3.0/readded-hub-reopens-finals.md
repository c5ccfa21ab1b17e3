# A hub that was added again gave open answers for finals

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** West was removed and added again while it ran cut off, and a site was written off in between. West heard the sites before east, and gave an open answer without rows for a window that it had shown as final.

**Cause.** It had discarded that final. It waited for the other hub's only in the windows that had ended before it last caught up, and a hub that runs on never catches up.

**Fix.** It [keeps the finals that it had claimed](readded-hub-discards-only-copy.md), and counts itself as away until it learnt of its removal.

**Test.** `HubRemovalTest.aHubThatIsRemovedAndAddedWhileItRunsCutOffAlsoWaitsForTheOthersFinals`.
