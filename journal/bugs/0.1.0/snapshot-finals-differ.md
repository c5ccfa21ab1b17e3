# A site that went back to snapshots made the hubs' finals differ

Area: the hub.

**How it showed.** With the hubs away in turn, a site's disks were put back to snapshots. One hub's final was 100, and the other's 0,
unmarked. It was a documented limit, and the independent check of operators' procedures reproduced it.

**Cause.** A snapshot keeps a file's change time, so the nodes took their folders for the originals.

**Fix.** The remaining hub gets the same bytes as after a power cut, so it must wait in both cases or be wrong in one. It now waits:
a node that starts without its hint counts its folder as a copy. If two do, the site's later windows stay open until the other hub
has checked the log. The status says so, and how to end the wait. This reverses the choice in [data-loss.md](../../decisions/data-loss.md).

**Cost.** When a site's machines reboot while a hub is away, that site's finals wait until the hub is back or removed. The 20
minutes do not hold then. Live answers go on. A hub that loses its disk while the other is away also waits,
unless [the site knows](old-reboot-holds-finals.md) that both have checked its log. No format changes.

**Still open.** A snapshot that includes the machines' memory has the hints too, and leaves no trace.

**Tests.** `CopiedFoldersTest` and `SnapshotOrPowerCutTest`. Both stated the opposite choice, and were replaced.
