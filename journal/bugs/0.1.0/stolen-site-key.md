# One site node's key could destroy the cluster

Area: security.

**How it showed.** With the key of any site node, one message of 42 bytes deleted every query and all future ones. A forged fleet with another
schema stopped both hubs, also after new secrets. The independent check of security found both.

**Cause.** Sites hand the catalog back to hubs, and a hub believed any entry.

**Fix.** A hub signs each entry with the key of its own certificate, and takes news from a site only with a valid proof (`SiteEntryCheck`).
- A site cannot sign a joined range of deleted ids, so it only drops ranges that lie within another. Hubs join them and sign the result.
- A replayed entry is harmless, because merging never undoes a deletion or goes back a version. My own attack found one exception: an emptied hub
  took an old fleet with the thief's site alone for proved, and made finals without the others. It now also waits for the sites in its topology file.
- A forged entry in a site's log hides genuine ones there, so the hub tells the site to drop it.
- Hubs sign anew after an upgrade or new secrets, and sites replace their copies. For a site that was away, `init` keeps the former authorities' public
  keys. A hub honours those for each site only until it has had that site's whole catalog.
- Until then an unproved entry may be the only copy of a genuine one. It is neither believed nor dropped, and [an operator decides](../../../docs/runbook.md#a-site-has-entries-without-a-proof).

The independent attempt to break the fix stalled both hubs for minutes with one piece of 340,000 overlapping ranges, which were merged into the
session's notes before they were checked. A session now notes only what is stored, and refuses a piece that is larger than a node sends.

**Not chosen.** A MAC is far cheaper, but its key is gone with the secrets, so emptied hubs could check nothing after the cure. A key of its own would
be a new file to hand out before an upgrade. One signature over the whole catalog does not fit a site's copy, which merges two hubs' pieces.

**Cost.** The link's protocol is 16, the folders' format 6 and the checkpoint's 9. An entry gains 72 bytes, and a message of entries about 350 for the
certificate. After an upgrade or new secrets the whole catalog crosses each link once in each direction. On a busy machine, one thread signed 20,000 entries
in 6 s and checked them in 16 s. A hub signs them all at its first start under new secrets. It checks only what it lacks and the other hub has not sent, 512 in a turn, on all its workers.

**Tests.** `StolenSiteKeyTest` over TLS, `CatalogProofsTest` in the simulator, `ClusterIdTest` for the former authorities, and `SessionTest`.
With the check switched off, all that forge or alter an entry fail.

## How a hub protects its memory and disk

- It hangs up on a message that no site would send.
- It drops a frame that is too large, and has the site report anew. That is one that its heap has no room to decode. It is also one that
  takes over 256 MB to apply, if that is more than the heap or than a third of the free disk. On a small disk its totals may take only a sixth of the room.
  Any other frame is applied [in bounded memory](frame-fills-heap.md).
- It [refuses the site](../../../docs/runbook.md#a-site-is-refused) once that site's unfinished windows need half of the heap for their index, or have nearly filled the disk.
  A small disk keeps half of its room, up to 512 MB, to merge its files.
