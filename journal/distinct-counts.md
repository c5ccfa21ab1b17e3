# Counting distinct clients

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

**Only strays wins wherever clients keep to their networks and sites, by 13 times, and it is not in the product.** Skycube sends every value, and has a certain lower bound and no
upper one while sites withhold some. The model in `lab` knows no faults. The product would need these, which were not built:

- A count of a window's distinct keys for each group. It does not add up over slices, so it belongs in the status of an outbox, beside the caps, and not in a `Fold`.
- Homes that both hubs and all sites agree on for each window. A count that was made under other homes is void, so each report must name its version.
- A round at the seal in which the hub asks by name. `Refinement` has such rounds, but for hundreds of names and not for thousands.
- A final that stores the count in the place of the part's rows. That would also end the limit that the outer SQL's memory sets on the number of clients.
