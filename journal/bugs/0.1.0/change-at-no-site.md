# A change that no site had stored made the hubs' finals differ

Area: the hub.

**How it showed.** A site was written off, or given a new region, while no site was in reach. One hub then lost its disk, and heard all
sites but not the other hub. It made finals under the old fleet, and the other under the new. The independent check of the hub's fixes found it.

**Cause.** An emptied hub takes the word of all sites as proof of the fleet, but a change was in force before any site had it.

**Fix.** Both hubs keep the windows open that a change touches, until a site has stored it and the other hub has confirmed that
(`UnconfirmedChange`). A hub that has made finals without the change confirms nothing, and proposes it again with a later time. So its
finals become the cluster's. Until then open answers leave out the sites whose region is in doubt, and no site calls its own answer final.

**Not enough.** Waiting only for a site. The emptied hub may have made its finals before that site heard of the change.
**Not chosen.** Refusing a change while no site is in reach. All sites may be lost, and a region is promised to need none.

**Cost.** A change takes one more round trip between the hubs. If no site was in reach, the later finals of all queries need both hubs
once, or the removal of one. The status says so. One new message and two new keys. Speed was not measured.

**What remains.** The write-off of the last site in service has no site to wait for, and must give finals. An emptied hub that hears
those sites again receives just what it would if the other hub had died and nothing had changed, so no fix is possible.

**Tests.** `MissedChangeTest.itMakesNoOtherFinalAfterAWriteOffThatNoSiteHasStored`, and the five after it.
