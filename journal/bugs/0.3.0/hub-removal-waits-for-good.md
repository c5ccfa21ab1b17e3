# A hub's removal and a write-off waited for each other

Area: the hub.

**Found** by an independent test of the hubs, and by the simulator's seed 3000890.

**How it showed.** The other hub, a site and this hub's disk were lost, and the hub was restarted with a file that had it alone. The write-off said to remove the hub, and the status said to write off the site.

**Cause.** The cluster had once had that hub alone, so the edit counted as outdated and asked for nothing. The hub still waited for the lost site before it said so.

**Fix.** An edit that changes nothing is settled at once. The status then says that it is outdated, and which restart asks for it.

**Test.** `HubRemovalTest.anOutdatedRemovalSaysHowToAskAlsoWhileAnEmptiedHubLacksASite`.
