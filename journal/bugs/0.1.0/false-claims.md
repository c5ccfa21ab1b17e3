# One site could move a hub's time

Area: security.

**How it showed.** A hub went by any one site's clock while no other was in reach. Even with all in reach, one seal a year ahead dated write-offs
and regions a year ahead, and took sites for retired. A site could also change the fleet without end by declaring losses, and keep a hub from serving with
a catalog that never ended. A review of every message that a site can send found these.

**Cause.** The latest time was the greatest of all seals, and silent sites had no say once another spoke.

**Fix.** A seal counts only as far as a second site or the hub's best guess bears it out, and no window becomes final beyond that. While one site speaks,
the silent ones still vote. One of several sites does not outvote two hubs that agree, and no single site puts the time behind the stored seal.
A hub accepts six declared losses of a site an hour by itself, and waits five minutes at most for a site's catalog.

**Not changed.** A cluster's only site still tells the time. A thief there looks just like two hubs with one wrong time source, and only that site's own
answers are at stake. Nothing expires by its word alone. One site's word that the other hub runs still forbids a removal, which is the safe side.

**Cost.** If both hubs' clocks are equally wrong, they need two sites to correct them. A window of only a site whose clocks are ahead is final when it has really ended.

**Tests.** `FalseClaimsTest`. `SiteFarAheadTest` now has a cluster of one site, since a hub no longer follows the last of several.
