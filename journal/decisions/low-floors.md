# A flood under a floor that is lower than the number of sites

Area: the link.

**Problem.** With a floor of 200 requests and 300 sites, a cap of one record at each site adds up to more than the floor. So the hub asked for caps of zero, and a flood's names all crossed, at 6 bytes each.

## Options

| | bits for each flood key | |
| --- | ---: | --- |
| list them | 48 | |
| give 198 sites a cap of one, and the others none | 16, on paper | each listed key is then a candidate, to be named at all other sites |
| counts by hash bucket, as a view of their own | about 3, on paper | the ledger would hold a million cells for each site |
| **one bit for each hash slot: does the site withhold a key there?** | **3.2** with 12 sites and a floor of 8; about 2 on paper with 300 and 200 | 300 such filters take 75 MB |

A filter with one hash and half of its slots set needs 1.44 bits a key, which is the least for this way.

## The rounds

Nothing changes until a site declines an ask because too many groups would pass. If a group with a single record is out of the answer, the hub then tries `FilterRounds` before it fetches tails.

1. Every site lowers its cap to one record.
2. Each sends a `KeyFilter` of what it still withholds. The hub sizes it so that few slots are in too many filters by chance.
3. The sites send the groups in those slots. This also finds a real group that has one record at each of many sites.
4. The remaining candidates are named, but only at the sites whose filters pass them.

A filter is a fact about a sealed window, so it is stored and copied with the caps, and two are combined by AND. Where the rounds cannot end, as when somebody has chosen keys whose hashes collide, the hub asks for all and gets tails as before.

In an open window that is flooded, no threshold passes a single record any more. That holds from the first report if the window before it was flooded and most groups are still single.

## Figures

`skycube trial --account`: 12 sites, 3,000 domains, 240,000 new names a minute at each, `HAVING count(*) >= 8`, with every final recounted. One seed, in kB for each site and flooded minute.

| | kB |
| --- | ---: |
| listing the names, at their measured 6.1 bytes | 1,460 |
| with filters | 375 |
| and a window expects the flood of the one before it | **125**, of which the filter is 97 |

Finals came 7.3 s after the window's end, where calm ones take 6.1. The worst case is a floor of 2 at two sites: a first flooded window cost 628 kB there.
**300 flooded sites were not run.** Their 250 million keys do not fit into one process.

## What went wrong

The first version bounded a named group by what was known plus the caps of as many sites as share its slot. When one of those sites then sent the group, its bit stayed set, and the upper bound rose.
Ten of `LowFloorsTest`'s first twelve seeds showed that. Each site's cap is now taken out by its own filter. Before that test's hubs were made small, it passed without ever reaching a filter, so it now counts the asks for them.

## The details in release 0.4

**Low thresholds in a flood.**

- A threshold such as `HAVING count(*) >= 20` keeps a flood's keys at the sites if it is higher than the number of
  sites. Under a lower one, each site sends its first 50,000 keys by name and a few bits for each other key, and rows
  can stay `_maybe` until the window is final. All keys cross if a site has over about 4 million in the window, or fewer
  if the threshold is far below the number of sites.
- If a flood
