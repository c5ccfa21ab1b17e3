# A flood's small groups stay in their increments

Area: the link.

## The problem

Under 400 queries a flood's new domain lands in about 25 windows: nine views with their lengths and slides. Each merged it into a table of its own,
and passed over that table for every report. Two sites of 50,000 records a second, flooded for two minutes, spent 259 CPU-s, and 81 of those on their uplinks' threads:
29 merging, 21 finding the victims, 12 on caps and thresholds. The tables held 24 million rows at a site, and a node had 3.5 GB resident.

**Roofline.** The cube has hashed each key already. A window must learn whether it has seen the key before, or its caps cannot stay at one record. That is one
slot of 8 bytes, and about 10 ns if the slots are visited in order: 0.6 CPU-s for a site's 56 million.

## Options

| design | for | against |
| --- | --- | --- |
| keep the tables, and make the passes cheaper (f1b4b897) | small | leaves the merging and the memory |
| drop the small groups, under a Bloom filter | 2 bytes a key | a named group is only nearly exact, which the protocol cannot say; each final needs a second load |
| keep fingerprints in place of names | no format changes | bounds are no longer certain, and 128 bits save only half |
| one index for all views with the same keys | a quarter of the slots | state across views that loads must rebuild |
| **leave the groups in the increments, and index them for each window** | exact, and local to `Withholding` | 11 to 21 bytes for a key in each window |

Only the first and last were built. The last also replaces `DeferredGroups`, which did much the same once the clock said so, with caps that added up.

## What was built

`ColdGroups` takes an increment's small groups that the window has not seen. `KeyIndex` sweeps the increment's own hash slots, so it hashes and copies nothing.
A group moves into the window's table when it recurs, is named, or passes a threshold. Increments move into the spill by `write`, so their pages are not resident until read.

## Runs

Timed in turn on an idle machine of 32 cores, three runs each, with no wrong answer. Five sites of 50,000 records a second under 400 queries and two rules ran for two minutes, and 64% of the records
had new keys for 48 s of that. An outside harness drove them. The nearest command is `bin/skycube bench --sites 5 --rate 50000 --queries 400 --seconds 120 --fault sites:flood@36+48`.
The second column also has [sorted pages](tail-pages.md) and all else since the release, but not the last row of the next table.

| | 0.1.0 | with cold groups |
| --- | ---: | ---: |
| a site's CPU-s per million records: median (range) | 21.0 (19.9 to 23.1) | 14.3 (13.9 to 14.7) |
| largest node, resident | 2.87 to 3.07 GB | 2.23 to 2.35 GB |
| busier hub | 1.60 to 1.87 cores | 0.64 to 0.83 |
| all final after the flood | 16 to 20 s | 4.5 to 4.8 s |
| kB a site, in all | 17,500 to 19,100 | **20,400 to 21,200** |
| receipts, p99 | 68 to 101 ms | **141 to 149 ms** |

Each change by itself, from one run or profile on a busy machine:

| change | gain |
| --- | --- |
| cold groups | two flooded sites: 18.5 to 14.4 CPU-s per million records, 3.5 to 2.7 GB resident; their uplinks' threads 82 to 36 CPU-s |
| `LooseRun`: a tail's keys are packed once, not twice | sorting the same 37 MB of tails: 11.1 to 6.6 CPU-s |

## What remains

Ten sites, flooded for two of five minutes on a busy machine, took 11.9 CPU-s per million records, where the target is 10. Freshness was 8.2 s at p99 and 13.9 s at most, where the target is 12:
top lists are held for replies behind a backlog. Two earlier such runs were starved by other work, and broke the 15 s from their first minute on, with 17 and 42 s.

A leader with a heap of 1.5 GB had 3.06 GB resident, a gigabyte of it in the spill. Once the heap is half full, increments begin there and so stay resident. With `MemorySegment.unload` on those, a heap of 2 GB
still gave 3.3 GB, so that was not kept.

Of ten flooded sites' CPU, the uplinks' threads are now a fifth, the compilers a sixth, totalling an eighth and sorting tails a tenth. The rest is ingest and the log.

- A listing's tail was sorted and sent once for each length of window, which is why pages took more bytes than frames. [Windows now share their tails](shared-tails.md).
- Half of what the uplink still spends on windows goes to the regular groups, which each window merges for itself.

## A small disk

With disks of 160 MB and thirteen queries over a flood's keys, the increments took all the room to spill, and no window could load any more. The site began its chain anew for minutes, and made no final.
Increments now leave two thirds of that room, as all else does that can be computed again. One run of that case then passed, where two had failed. Test: `SpillFilesTest.aFloodsIncrementsLeaveRoomForAWindowThatMustLoad`.
