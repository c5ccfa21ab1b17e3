# After a flood, a site on small disks made no finals of its sliding queries

Area: floods and overload.

**How it showed.** Nodes with 384 MB of heap and disks of 260 MB, two sliding queries, a flood of 1,200 names a second and a change of leader. The
coverage of a query stood still for two minutes, and 15 windows were still not final three minutes after the flood. The independent check of floods found it.
With disks of 170 MB and 1,500 names a second, the number of unfinished windows did not fall at all.

**Causes.**
1. Every view loaded its next past window at the same time. Together they did not fit, so all failed, again and again.
2. A new chain loaded all open windows whole, only to keep their caps. That ran out of room too, which began another chain.
3. A window that only lacked its seal waited for room for all its groups, and each large window kept its room for 3 s after its last ask.

**Fix.** On a short disk the views take turns at large windows, hold several if there is room, and drop an idle one after 1.5 s (`LoadAdmission`). An open
window, or one that lacks its seal, keeps only caps from the moment that it outgrows its share (`WindowLoad`).
A table that cannot spill is refused once two thirds of the heap are in use, and not half.

**Result.** In the same check, on four crowded cores, no chain began anew for lack of room, and the windows became final steadily. But that is still one
about every 6 s, and 20 were left when the check ended, three minutes after the flood. So it still fails, and the README gives the rate as a limit.

**Cost.** After a change of leader, a large window that overlaps may have wide bounds a little sooner.

**Tests.** `LoadAdmissionTest`, `WindowsTest.aNewLeaderWithoutRoom…` and `FeedTest.aRecentWindowThatTheHubsLackIsCoveredByBounds…`.

**What failed.** We suspected that a window which is loaded again loses its progress, but a hub keeps that, as the simulator showed with asks 8 s late.
The fixes of 2 and 3 alone were not enough. We also kept the last ten minutes' panes from giving way to the spill, which saves totalling the records for
each load. But that left the spill almost no room, and the chain began anew every half minute.

**After an outage.** At one window in 6 s, the 360 windows that slide through a flooded outage of 30 minutes would take 36 minutes, where 20 are promised. We could not make
a test show that. In the simulator, where a load takes no time, a site without spill finished one window in 2 s. It kept the 20 minutes with two such queries and 400 new
keys a second, and with three and 50. It has not been run on real processes.

## Is it slower since increments spill?

An outside check floods thirteen queries at nodes with 320 MB of heap and disks of 160 MB, and kills a hub and the leader. It waits 300 s for each final, and
[after that change](../0.3.0/flat-flood.md) it sometimes waited in vain on crowded cores. We ran both builds side by side, each cluster on two busy cores.

| | ace37b75 | 9b58b6e7 |
| --- | --- | --- |
| verdict | failed; passed | passed; passed |
| the whole run, in seconds | gave up at 428; 317 | 480; 373 |
| failures for lack of room in the nodes' logs | 74; 15 | 41; 31 |

So the release has the fault too. Two runs each cannot tell whether it has become more frequent. No answer was wrong. Most runs reach all their finals despite such
failures, but no failed run was left going, so we have not shown that all do. Nothing was changed.

Three more runs on 816f9a60, each on two busy cores, all passed, in 400, 311 and 338 s with a flood of 60 s. So the last finals still take minutes. One of the four runs above failed, and at that rate
three passes in a row have a chance of 42%. We therefore do not count it as mended.
