# Changing a large catalog

Area: the hub.

**Problem.** 10,000 queries took 214 s to register (6 light sites, four cores). Each PUT copied the catalog's tree, summed all digests, sorted all names, compared all entries and synced.

**Choice.** The catalog and the index of names are persistent trees (PCollections), and `EntryMap` remembers which keys its last steps changed. So the registry, the plans, each session and each
site's `Demands` work on the difference. A turn syncs all its changes together. Gathering PUTs into batches over the old structures was not tried, since ten changes a second would still
have cost ten passes over everything. A site's cube and uplink do still go through all their views for a change, so a site rests twenty times as long as that took.

| 10,000 queries, 32 requests at once | seconds |
| --- | --- |
| before; 6 sites, four shared cores, rough | 214 |
| after; the same | 49 |
| ff799e43; 20 sites, a quiet machine, three runs | 37.2, 38.5, 38.9 |

**Roofline.** A PUT waits for a second machine. With 100 ms between the hubs, 32 at once take 31 s. So `query apply` and the lab now have up to 128 under way.
With those, one run on four overloaded cores took 35.5 s. The target of 30 s has not been shown.

**A wrong guess.** The first version remembered 4,096 steps. `LongRunTest` took that for a leak, since a quiet cluster needs months to forget them. It is 256 now.
