# A hub's return must not make the other hub late

Area: the hub.

## The problem

A hub that restarts has lost its decoders, and both hubs read one chain. So all sixty sites began anew in the same second. Each loaded its open windows again, forgot its
orders and spelled its names. In a flood the hub that had stayed was 35 s stale.

**Roofline.** The codec has learned 6 MB for a site, and the returning hub must learn it too. Unless each site then sends twice for good, the other hub has to start that learning over as well:
130 kB, and about half a second of one core, for each site. Nothing else need happen.

## Options

| design | why not |
| --- | --- |
| hand the decoders over | 360 MB at sixty sites, and every model of the codec would need a stored form |
| replay the chain from its start | grows with the chain's age, and regular restarts cost 130 kB each |
| a second chain for the returning hub | twice the bytes until the chains are joined, and joining them is the same restart |
| restart only the codec, and let the other hub hand over the open totals | the names, which are most of the work, are still decoded again. It is a second path, since hubs that are apart need the first |
| **renew in turns, from what the site holds** | built. The others were weighed on paper |

## What was built

- A site goes on with its chain for the hub that follows it, and sends the other a `RenewalOffer`. That hub's `RenewalQueue` admits sixteen sites at a time, each for 2 s,
  or up to 6 s while its frames wait. The hub stays at 503 until they have had their turns.
- The site keeps its `FrameScheduler`, and with it the thresholds and watch lists. A window that withholds also keeps what it has sent, and takes that back. So a flood is not loaded again.
  A window that has sent large increments whole is loaded as before. That includes the listing in whose window a flood began.
- Frames' backlog had a fixed 2 MB/s. `BacklogPace` now doubles that each second while such frames are stored within 1.5 s, up to a 256th of the heap and a 2,000th of the free disk.

So the hub that stays still decodes each site's names and open windows once more, at about eight sites a second.

**What went wrong.** At first every window was loaded again, since even a flooded one sends its first few groups whole. A window now remembers up to 1,000 such cells.

Tests: `HubReturnTest`, `BacklogPaceTest`.

## Sixty real sites

With a hub killed in a flood, the stalest answer fell from 35 s to **18.5 s**. The 39 misses were top lists at the hub that had stayed, as the other returned. The run's recording shows why.
The five that were printed were over five minutes, sliding by one. About 85 s into the flood their overlapping windows became 95% wide: each window had been charged for the increments that all of them share, so they outgrew
the `OutboxBudget` and kept only caps. Such a window could not take back what it had sent, so each new chain loaded it again. For 6 to 12 s the site reported no window of that series.

Shared increments now count once, and a window that keeps only caps carries them into the new chain. Tests: `WindowOutboxTest.overlappingWindowsAreChargedOnce…` and
`HubReturnTest.anOpenWindowOfWhichTheSiteKeepsOnlyCapsIsNotLoadedAgain`. With two real flooded sites and such a query, no answer was over 9.4 s stale after a hub's return.

The returned hub also lacked one final of 120 million rows ten minutes later. `FinalsCopier` asked for one part of 2,048 rows in each round trip, and that final has 59,000.
It now asks up to 2 MB ahead. We found that by reading. Later, a real hub that heard no site copied a final of 20 million rows from one that was 300 ms away in 34 s, its start included (one run). Test: `HubReturnTest.aLargeFinalIsCopiedManyPartsAtATime`.
A copy still begins again from its first part after 5 s without a reply.
