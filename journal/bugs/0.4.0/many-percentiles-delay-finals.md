# Dozens of percentile listings on one view had late finals

Area: the link.

**Found by** an independent test that recorded histories, with `many-percentiles-delay-finals`.

**How it showed.** Under 99 listings of different percentiles of one column, half of the finals came over 30 s after their window's end, in waves. Nothing had failed.

**Cause.** A site kept 16 rank searches of a window, however small they were. It dropped the next order of any other, and the hub sent all orders again only after 6 s.
The hub had a like limit: it asked a site about only the newest 12 windows of a plan. With a slide of 5 s and searches of over a minute, no window became final.

**Fix.** A window's searches may take 48 MB, and its replies 8 MB. The old numbers are always allowed. Beside the newest 12 windows, the oldest 12 whose searches have begun go on.

**Cost.** A sealed window can hold that much more while its searches last. It counts in the budget for sealed windows. A site that is behind may work on 24 windows of a plan at a time.
A site still does not say that it has forgotten a search, which would need a new message.

**Tests.** `dozensOfSearchesOfOneWindowGoOnSideBySide` and `aSearchThatOutlastsADozenNewerWindowsStillEnds` in `RankSearchTest`.
