# Hubs on backups made an old edit again, and a final changed

Area: the hub.

**How it showed.** A site's region was changed, and both hubs were then restored from earlier backups. They heard each other first, and agreed on the
same edit again, from a later time. That version won, and a final of `africa, 50` became `europe, 50`. With an `until`, both hubs exited, since the edit was too late.
The independent check of the operator's tools found it.

**Cause.** A hub whose fleet was not proved made no finals, but did make changes. The fleet then forked, and a digest chose between the two versions.

**Fix.** Such a hub changes nothing, with one exception, which ends the wait: the write-off of all sites that it has not heard. Earlier requests for single sites
are kept for ten minutes, and go with the last. That change skips versions, so a site that returns cannot undo it. A hub's removal waits likewise.

At first a file that only agreed with the fleet waited too. An emptied hub could then never be made to ask for a removal, as the simulator showed. It also showed that a refused
site hung up before its catalog had crossed, so it was never heard, and its loss could never be accepted. It is now told of the refusal only after that (seed 100234
with `--operators`; a scenario of its own did not show it).

**Cost.** After both hubs have rebooted or lost their disks, edits and commands wait for every site in service, as finals did already.
A change that only the written-off sites had is lost with them.

**Tests.** `RestoredHubsTest`.
