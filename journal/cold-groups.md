# A flood's small groups stay in their increments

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
