# Dozens of percentile listings on one view had late finals

Area: the link.

**Found by** an independent test that recorded histories, with `many-percentiles-delay-finals`.

**How it showed.** Under 99 listings of different percentiles of one column, half of the finals came over 30 s after their window's end, in waves. Nothing had failed.

**Cause.** A site kept 16 rank searches of a window, however small they were. It dropped the next order of any other, and the hub sent all orders again only after 6 s.

**Fix.** A window's searches may take 48 MB, and its replies 8 MB. The old numbers are always allowed.

**Cost.** A sealed window can hold that much more while its searches last. It counts in the budget for sealed windows.

**Test.** `RankSearchTest.dozensOfSearchesOfOneWindowGoOnSideBySide`.
