# A year on the virtual clock

Area: tests and the lab.

The simulator's seeds last minutes, and never expire or retire anything. `simulate --days` runs one cluster for a year or more;
[the simulator's page](../../lab/simulator.md#a-year) says what happens in it.

## The result

At commit 7e4b93e, on six cores of a busy machine, in about 11 minutes:

```
SKYCUBE_JAVA_OPTS=-Djava.io.tmpdir=/dev/shm bin/skycube simulate --days 420

the oldest hour, 399 days old, is right at both sites and both hubs
month                           1       2       3       4       5       6       7       8       9      10      11      12      13      14
hub heap KB                  8987   12990    9260   13225    9411   13275    9423   13286    9422   13284    9438   13316    9442   13312
hub keys, no finals          1190    1611    2034    2182    2190    2196    2201    2212    2220    2227    2235    2242    2249    2262
hub store KB, no finals        28      45      61      67      68      69      69      69      69      69      70      70      70      70
finals' keys                 3576    3667    3585    3653    3669    3670    3677    3605    3559    3637    3688    3645    3677    3618
finals KB                     391     409     393     404     409     408     408     396     389     402     411     404     410     401
hub writes B/s                 51      51      51      51      51      51      51      51      51      51      51      51      51      51
hub turn, B allocated       13050   12998   12996   12997   12995   12993   12996   13012   13002   13002   13009   13009   13039   13014
hub turn, CPU us               14      10       8       7       8       9       6       6       9       9       7       7       5       6
site heap KB, no hours       6736    9025    7052    9211    7131    9232    7099    9187    7057    9171    7030    9154    7015    9135
site files, no hours         9372    9372    9372    9372    9372    9372    9372    9372    9372    9372    9372    9372    9372    9372
site disk KB, no hours        699     712     726     731     731     733     734     733     734     734     735     736     736     736
hours' files                  709    1429    2149    2869    3589    4309    5029    5749    6469    7189    7909    8629    9349    9588
hours KB                       66     135     203     271     340     408     476     544     613     681     749     817     885     908
uplink turn, B allocated     5405    5397    5397    5395    5395    5395    5395    5395    5396    5394    5394    5394    5394    5394
uplink turn, CPU us             7       5       4       3       4       4       3       3       4       4       3       3       2       3
open files, all sites           0       0       0       0       0       0       0       0       0       0       0       0       0       0
420 days, of which the nodes worked for 293 minutes; 4,200 queries added and deleted; 58,848 finals and 6,724 one-shot answers were right
failures 0
```

**The first such run, at 7268f11, failed:** the finals grew from 393 to 460 kB. Every later answer must name a written-off site, and each
final stored those names. A run of 365 days had stayed inside the tolerance of 5% with the same growth. We first meant to store each
list once and refer to it. But nothing need be stored: a final names exactly those sites of its window that the fleet has written off
and that the final does not cover. A hub already refuses to copy a final from a newer version of the fleet than its own.

Each site that ever joined also leaves about seven keys at a hub. The heaps alternate with the months. By reading, that is the frame codec: each restart
of the other hub begins new chains, and in the odd months that happens later.

## How the time passes

A year has 6.3 million slices. At the simulator's 50 ms turns that is 630 million turns for each node.

| option | |
| --- | --- |
| longer turns | Connections time out after 4 to 15 s of silence, so it would be a year of reconnecting. Not tried |
| suspend all machines between rounds | Every round would begin with new connections, which releases what they hold. Not tried |
| set only the wall clocks forward | chosen: connections last, and all that goes by event time happens in full |

In 420 days the nodes work for 294 minutes. Every hourly window becomes final, and every minute gets its file in the roll-up. What it skips:

- Nearly all slices are empty and sealed together. A site has two or three segments, so a walk over all segments would not show ([ageing](../decisions/ageing.md) measures that).
- What goes by elapsed time sees five hours. No chain is older than a month, and there are 40 domains, so the codec never reaches its 40 MB.
- A site is one node, without Raft and without syncs of panes. Its new disk copies from the old one, as from a peer.
- The hub's store is the simulator's map, not RocksDB, and there are no sockets. So the open files are only those of the sites' storage.
- The heap is an estimate from walking the objects, which sees no static field and no native memory.
- A turn's work is judged by the bytes that it allocates while idle; its CPU time is only shown. The cube's background work is not judged, and
  its daily check of the roll-up grows with the hours kept. A month took 35 s at first and 57 s at the end.

## That it can fail

On the product's code of 4ef8c11, the schedule of `LongRunTest` fails on seven figures, on 29 fields of the heaps and on the oldest hour, which the hub refused.

| | month 1 | month 12 |
| --- | ---: | ---: |
| hub heap, kB | 12,208 | 53,446 |
| `Bookmarks.marks`, kB | 28 | 239 |
| `Shelf.slots`, kB | 3 | 193 |
| `Catalog.byId` at a hub, kB | 101 | 2,225 |
| an idle hub's writes, bytes a second | 600 | 6,620 |
| bytes allocated in a hub's turn | 15,945 | 32,314 |

At first only whole heaps were judged. But the frame decoders take 3 MB for each site, so 5% of the heap would have hidden the bookmarks and the slots. Now each field is judged too.

## What it found

- **An emptied hub could pin every site's records until it restarted.** One month had 2,217 files in place of 1,098. The hub had opened five old windows
  with a retired site in them, and their finals expired at the other hub before it copied them. The jumps make that likely; in real time it takes bad luck or a cut between the hubs.
  It now gives up a window that has expired, that ended before it started, and that waits for a stopped site. A restart would not have opened that window either.
  Giving up every expired window would be simpler, but the contract keeps whatever a standing query needs.
- **An idle hub's writes rose from 84 to 206 bytes a second** in twelve short months. Each second it rewrote when it had last heard every site that ever was.
  I took that for the whole cause, but with a key for each site they still rose to 185. Each frame also rewrote up to 32 epochs of its site's log.
  The position now has a key of its own, and the writes stay at 51.
