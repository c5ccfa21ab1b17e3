# A percentile by a flood's keys held up a leader's other queries

Area: floods and overload.

**How it showed.** It was [a known issue](flood-delays-refreshes.md#what-remains), found by reading.

**Causes.** A late round deferred a flood's small groups, but still merged all their buckets. And each report of a window, even a reply about one name, looked
at every bucket of the window to find those of the groups that it sent. That grew with the flood, and no timer could cut it short.

**Fix.** `IndexedPartial` knows which buckets belong to each group. So they are merged, deferred and sent with their group, and a report touches no others.

One window with two million withheld groups, on a free core, one run each: a late refresh of 170,000 more took 152 ms and now takes 37. A further reply by name took
89 ms and now takes under 1. A refresh that has time to merge takes about as long as before.

**Cost.** 8 bytes for each withheld bucket and group of a view with percentiles, which can spill as those do. No format changes.

**Test.** `WithheldHistogramsTest`.
