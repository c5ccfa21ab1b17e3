# Counting distinct clients

Area: SQL.

## The problem

`count(DISTINCT client_ip)` sends every address as a key. A sketch would be small, but its bounds are only probable, and a final must be exact.
No design can be exact and small for arbitrary sets. But most clients use one site, and those need not cross.

## The designs

`skycube distinct --clients 300000` plays each on the link's real codec, and checks every bound and final. It has three sites, with about 100,000 clients a minute each. The traffic
is made up, and the figures are kB a site in the second minute, in both directions.

| design | 3% strays, 40 clients a network | 30% strays | one client a network | live bounds |
| --- | ---: | ---: | ---: | --- |
| every value at each refresh (the default) | 282 | 327 | 302 | exact |
| every value at the seal (the best case of `"live": "bounded"`) | 140 | 180 | 203 | a lower one only |
| only strays (`OnlyStrays` in `lab`) | 21 | 120 | 252 | 3.2%, 28% and 3.6% wide |

In the last, each network of 256 addresses has a home site, which sends only a count. Other sites send their addresses of it. The truth lies between the greater of the
two and their sum. At the seal the hub sends the strays to their homes, which say how many of them they have seen too. The first minute, in which no network has a home, costs 236 to 401 kB.

## The decision

**Only strays wins wherever clients keep to their networks and sites, by 13 times, and it is not in the product.** Skycube sends every value, and has [certain bounds](#bounds-and-memory)
while sites withhold some. The model in `lab` knows no faults. The product would need these, which were not built:

- A count of a window's distinct keys for each group. It does not add up over slices, so it belongs in the status of an outbox, beside the caps, and not in a `Fold`.
- Homes that both hubs and all sites agree on for each window. A count that was made under other homes is void, so each report must name its version.
- A round at the seal in which the hub asks by name. `Refinement` has such rounds, but for hundreds of names and not for thousands.
- A final that stores the count in the place of the part's rows. Today a final keeps every value for as long as finals are kept.

## Bounds and memory

Sites already report the totals of all that they withhold. Each withheld record adds one distinct value at most, so the hub has an upper bound at no cost in bytes. It cannot rise at equal
coverage, since a value that arrives takes at least one record from the withheld ones.

| option for the upper bound | verdict |
| --- | --- |
| A second part with each group's records | Narrower for small groups. But the costly part falls behind just when sites withhold, and then neither bounds the other. Not built |
| The part's own withheld totals (chosen) | Every group gets all of them |
| Also raise the lower bound by the withheld records over the cap | A cap can rise with coverage, so that bound could fall. Not built |

Two sites took 100,000 records a second each, 80% from new addresses, with `"live": "bounded"`. All 211 readings of a distinct count held, 193 of them not exact, and none regressed. The upper bound was the truth for the fleet, and twice it for one site.
The lower one was 1 to 10,399 where the truth was up to 3.2 million, since sites send frequent values first.

A part's rows are sorted by their keys, so `PartRows` counts each group's run on the way to DuckDB, which never sees a value. One question then counted 8,000,001 addresses exactly in 22 s, with 1 GB of heap
and all eight nodes on three cores. Values that share a part with other further keys, and those under grouping sets, are still counted by DuckDB.

## By domain: a design that is not built

`count(DISTINCT client)` for each of 50,000 domains sends 1.7 million pairs, which take 9,288 kB a site-minute. A model with the product's pages and codec, which takes the homes as known and meets no faults, gives:

| clients that use a second site | all pairs, kB | by homes, kB | of which counts | bounds before the seal |
| --- | ---: | ---: | ---: | ---: |
| 0.3% | 8,455 | 110 | 15 | 0.3% wide |
| 3% | 8,641 | 718 | 15 | 2.8% |
| 30% | 10,518 | 5,449 | 15 | 27.7% |

[Rank searches](rank-searches.md) remove two of the four obstacles above. Their replies are stored under a digest of the orders, so homes can be chosen anew **within each sealed window**, and nobody has to agree on them beforehand:

1. Each site sends its distinct count of each group, by place, and its number of pairs for each network.
2. The hub makes the site with the most pairs a network's home. If over about 40% of all pairs would be strays, it asks for every value as today. Values without homes then cost one round more than now.
3. Sites send their pairs of other sites' networks. The hub passes each to its home once, which replies with a bit: whether it has counted that pair too.
4. A group's count is the homes' counts, plus the strays that no home had.

By estimate, the first two rounds add 100 kB for 25,000 networks, which leaves the total under 1,000. Live bounds would stay as they are today under `"live": "bounded"`: the narrow ones in the table need homes before the seal.

What is still missing is in the SQL and the cube, and is why this is left out. A plan has no slot for a distinct count, so the cutter must keep the value as a key, and a final stores every pair. A site's pairs must be read from its panes without
crossing, and need not fit its heap. An order of 350 kB must also be paced, which no order is today.
