# What a site costs of a hub's heap

Area: the hub.

**Problem.** Under 300 sites and 10,000 queries a hub had 10 to 11 GB alive, so its collector never rested ([three-hundred-sites.md](../runs/three-hundred-sites.md)). The aim was 6 GB.

**Method.** A class histogram only says "arrays". So an agent walked a running hub's objects and charged each to the field that holds it, under
`skycube bench --light --queries 10000 --followed-refresh 1 --sizes 1,1,2,8`. To fit a few cores there was one hub, and all sites but five repeated those five's frames.
In that set-up sealed windows stayed needed, so the ledger holds more than in a calm cluster, and the more the longer it runs. Each column is one run. **Times are rough:** the machine's load was about 100.

| MB for each site | before; 20 sites, 45 s | first changes; the same | 16 and 32 bits; 50 sites, 75 s | what changed |
| --- | ---: | ---: | ---: | --- |
| keys' statistics | 4.0 | 3.4 | 1.6 | no unused float, less room to spare; then 16 bits each |
| other arrays by key | 2.3 | 1.4 | 1.6 | a key's length is looked up |
| learned odds | 1.5 | 1.1 | 0.6 | tables double, and fill to a half |
| tables of frequencies | 1.6 | 2.1 | 1.4 | letters got some; then none for a rare context |
| names, and the model of letters | 2.7 | 2.9 | 2.8 | |
| **the whole decoder** | **16.8** | **15.0** | **12.2** | the rest is some 30 objects for each of 4,000 lanes |
| tallies' numbers and slots | 4.8 | 1.6 | 1.8 | packed, and indexed directly where they are dense |
| totals | 3.7 | 3.8 | 2.3 | 32 bits while a table's all fit |
| **the whole ledger** | **15.5** | **12.0** | **10.5** | with 12,000, 11,000 and 13,000 windows |

So 32 MB became under 23, which at 300 sites is 6.8 GB and misses the aim. The floor for this design is about 8 MB: 200,000 keys at 14 bytes in the decoder, as many rows in each of two windows at 12, and
names that all sites share. What is left above it is mostly small objects, 4 MB at either end. One table for all sites of a small window, and one array for all small lanes, would remove those.

Bytes on the link did not move: 296, 129 and 332 kB a minute for the headline, bounded and 400 queries, and 910 at a refresh of 1 s, both with 32 and with 16 bits (`skycube trial --seed 7`).
Whole runs grew by 0.05 to 0.3%, and by 0.5% together with the quicker spelling. The conversions cost the listing's counts about a tenth more time.

**What failed.** Half the lines for the model of letters cost real paths 5.6%, a quarter 15%, and unequal shares of 0.6 MB 5.9%. It keeps its 1 MB. Growing totals by an eighth, where they had doubled, gained nothing that we could see.

The collector's pause goal went from 100 to 200 ms, since at 100 its young generation was seen as small as 370 MB. That change was not timed by itself.

## Windows that were read back

At 300 sites a tenth of the workers' time went on reading windows back from disk, mostly in order to add a report. Once the windows count for a quarter of the heap, any that had been idle for 10 s left memory, and
that is no longer than a hub that is behind waits for reports. Open windows now get 40 s. The cause was found by reading, and the gain is not measured.

## New names

Spelling took 30% of the CPU of the first 40 s, at eight binary choices a letter, most of them mixed from four contexts. Now a letter is one symbol wherever mixing has lately saved under 0.35 bits.

| names | bytes before | after |
| --- | ---: | ---: |
| 50,000 made-up domains | 121,089 | +1.9% |
| 100,000 of a flood | 617,874 | +0.4% |
| 5,011 paths of a real log | 38,273 | +0.2% |
| 32,000 hosts made of packages' names | 192,344 | +2.8% |

In the hub spelling fell by a third, from 0.18 to 0.12 s for each site. About one letter of each name is still mixed, and takes two fifths of the time. At 300 sites that is still some 4 s of all eight cores, so
**3 s from the first second needs numbers that the whole fleet shares,** or names that cross once for all sites.

## Percentiles

Each evaluation sorted every site's cells twice, to find the heaviest set of runs that lie apart. `RunPlacer` walks a bitmap of the buckets instead. Placing went from two fifths of the percentiles' time to a quarter.
Merging on arrival was not built. Overlapping runs do not add up, so a posting would have to place its site's cells twice, and there are about as many postings for each site as evaluations.

## Registering

A fifth of the hub's thread asked each site's session, in every turn, whether it had stored each waiting query, although changes gather for most of a second before the sites are offered them. Now it asks only after that.
Another 4% kept a tree of each site's confirmed entries, which is now built when somebody asks. Each query is still compiled three times, and signed, on that thread.

## At 300 sites

One run of 81c2c0d3, which lacks only the 40 s for open windows, had no full collection. But the hub still fell behind, to a median of 16 s, and so held several minutes' windows: its heap came down to about 8.6 GB at best.
Reading windows back was 8% of its samples late in the run. Registering took 34.6 s, against 34 s in the run just before these changes, so **the changes to registering gained no time.** What it waits for is not known.
