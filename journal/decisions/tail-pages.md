# A flood's tail crosses as sorted pages

Area: the link.

## The problem

A flood's names crossed in the chain of frames. Each took 4 µs to spell and as long to decode, every refresh queued behind them, and a new chain sent them all
again. Hubs took them at a fixed 2 MB/s, so at sixty sites a listing was not final ten minutes after the flood, and a hub's return made answers 35 s stale.
In a profile of two flooded sites, coding names was half of the uplink's thread, and decoding them a quarter of the hubs.

**Roofline.** A name of 60 random bits, sorted among half a million, has 42.5 bits left, and its error count 0.7: 5.4 bytes. A spike merged such pages at 190 ns a key.

## Decisions

| question | chosen | rejected, on paper |
| --- | --- | --- |
| What is a tail? | The whole sealed window. It then depends only on the log, and any leader can go on from any key. | What frames have not carried. That depends on the chain, which is why tails started over. |
| Who sees a flood? | The site, from a sample of its keys. The hub's *full* remains for what that misses. | Only the hub. It hears after the first refresh of every site, and all that crossed until then crosses twice. |
| How does the second hub get it? | It pulls from the first, with the same messages. | Relaying. The relay drops what does not fit, and both hubs would move in step. |
| When is a page checked? | In the merge. A bad one deletes its tail, which is fetched again. | On arrival, which decodes everything twice. |
| A window larger than a site's memory | `GroupSorter` keeps the first keys, and the next load goes on from there. | Runs in the spill, which a small disk lacks. |

## The page format

Bytes for a name with two counts, among 500,000, from `PageSizeTest` with 25 frames:

| names | frames | templates and holes, under zstd | and rANS, and numbered words |
| --- | ---: | ---: | ---: |
| one victim | 6.05 | 5.92 | 5.67 |
| eight victims | 6.55 | 6.37 | 6.12 |
| domains and paths | 7.02 | 6.66 | 6.41 |
| UUIDs | 14.58 | 14.62 | 14.49 |
| query strings | 7.44 | 7.34 | 7.17 |
| numbers | 1.86 | 1.80 | 1.44 |
| three words of 300 | **2.25** | 5.95 | 3.05 |

Names made of words lose, since each page spells its vocabulary. Frames also shared a name between views and windows while the codec remembered it, and pages do not.

## Runs

Two sites of 50,000 records a second under 400 queries, flooded for two minutes, with both hubs, the load and a profiler on four cores of a busy machine. One run each, so times are rough.

| | before | with pages |
| --- | ---: | ---: |
| from the flood's end until all is final | 107 s | 15 s |
| width of listed counts, p99 | 21% | 0 |
| kB a site, in all | 49,055 | 48,543 |
| uplinks' threads, whole run | 196 CPU-s | 83 |
| cubes' threads, which now sort | 40 CPU-s | 77 |
| sites during the traffic, CPU-s per million records | 21.0 | 20.9 |
| busier hub | 0.67 cores | 0.45 |
| stalest answer | 14.0 s | 13.7 s |

The sites' figure did not move, because the old version left much of its work until after the traffic.

## What went wrong on the way

- **A wrong answer,** which the independent check found. A flood that showed in a refresh's second slice let the first pass as exact, so an open listing had a count of 40 for 44, without bounds.
  The simulator's floods are too small to trip the detector. Test: `ChannelTest.aRefreshInWhoseSecondSliceAFloodShowsNamesNoGroupInPart`.
- 160 domains times 250 paths of 16 kB were not final in 200 s. Frames spell each path once, and pages 160 times. Up to 50,000 groups with recurring names now stay in frames; more still pay that price.
- A hub chose its way anew in each turn. On a starved link the lead changed twice, and each time the pages in flight crossed again: 1.3 MB for a tail of 0.9. The way through the other hub now stays while it delivers.
- A page carried its last key in full, which is a third more for names of 16 kB. It now ends with the shortest bytes that part it from the next.
- Pages alone did not mend [the wait at a slow hub](../bugs/0.1.0/refreshes-wait-at-slow-hub.md), since a small flood stays in frames. `FrameCredit` did, at the third try. A first credit of 50 kB that doubled with
  each acknowledgement let 250 kB through, because a frame's cost shows only in the next one's wait. With 25 kB and a lag of one frame, a limit of 5 s for lateness was still too long.
  The earlier attempt starved a slow disk's finals. This one sends them by their tails instead.

## What remains

The first three have since been taken up: [a new leader](../bugs/0.2.0/new-leader-in-flood.md), [a hub's return](hub-returns.md) and [cold groups](cold-groups.md).

- **A leader that is killed 3 s after a flooded window ended still broke the 15 s:** 25 s, in a run like those above in which a hub was killed too. Small queries were among the late ones, and listed counts were 24% wide at p99.
  The cause was not sought. Begin with `Loads`, where small sealed windows share their lane with flooded ones and with tails.
- **A hub's return still begins a new chain for both hubs.** Tails and merges go on, and a flooded window starts over with only its heavy groups. But the site loads its open windows again.
  To end that, the hub that stayed must hand over its decoder and totals.
- A site still merges each of a flood's keys into its window's table, which is two fifths of the uplink's thread and most of its memory. Dropping them needs a way to say that a named group is only nearly exact.
- A threshold whose caps must sum to less than the number of sites fetches every site's tail, where some would do.
- A hub copied a large final from the other at one part a round trip. [That is mended](hub-returns.md#sixty-real-sites).

## Bytes for each name, by kind of name

These are bytes for each name
with two counts, among half a million names of the kinds in `PageSizeTest`:

| names | in frames | in pages |
| --- | ---: | ---: |
| 60 random bits under one domain; under eight | 6.05; 6.55 | 5.67; 6.12 |
| paths with a UUID | 14.58 | 14.49 |
| paths with four parameters | 7.44 | 7.17 |
| paths with a number of eight digits | 1.86 | 1.44 |
| three words out of 300 | 2.25 | 3.05 |

## The details in release 0.4

**A flood, from the site to the final.** **In a flood** the outbox grows instead of the link shrinking, and moves to disk when it is large. Once `FloodDetector`
fires, frames carry only the window's heavy groups, caps and coarse totals. If the outboxes outgrow the `OutboxBudget`,
the site keeps only a summary of its open windows, and loads them again once they are sealed.

**A flooded window becomes final through its tail:** one site's whole sealed window, as sorted pages that cross outside
the chain. The hub stores them undecoded, and merges them on disk. A top list never needs a tail.
