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
