# The test of an old cluster failed now and then

Area: clients and tests.

**How it showed.** On a busy machine, `AgedClusterTest` read a window that was not final yet. A run of the whole build found it.

**Cause.** The lab writes an old cluster's folders in steps of 30 s, and a final takes some 18 steps. So the last nine minutes were open in
the folders, before this round's changes too. The test reads up to the ninth, and raced with the real nodes, which make it final.

**Fix.** The writer gives the hubs 40 more turns before it ends. The test is unchanged, but for its message.
