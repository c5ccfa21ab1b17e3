# Where 400 queries' bytes go, and why they miss 400 kB

Area: the link.

**Method.** `skycube trial --account` with three sites at 200,000/s, the queries and traffic of an outside harness, and the second minute of one seed. A report's cut left 0.45 s of its slice for the next.
That gave 288 for the three headline queries, where real nodes give 290 to 299. All figures are kB for each site and minute, both ways.

| | before | after | rough lower limit |
| --- | ---: | ---: | ---: |
| the exact listing of 50,000 domains, every 5 s | 262 | 262 | 258, its entropy |
| cutting that listing at each end of a 10 s window | 35 | 35 | 22 |
| customers' percentiles | 97 | 22 | 15 |
| top lists | 89 | 70 | 55, while open ones are exact |
| all other views | 23 | 23 | 16 |
| orders | 26 | 14 | 7 |
| TLS, pulses, acknowledgements, votes (3.2), frames' headers | 16 | 17 | 12 |
| **all, as the mean of the sites** | **549** | **448** | **385** |

Real nodes then took **466.5** in one run, with no violation, where three earlier runs had taken 531 to 609. A floor in a flood took 232.9 in one run, as before.

## What each change gained

- [Bands for percentiles](percentile-bands.md): 74.
- A top list's threshold is a share of the window's total, which in the first report was less than one record. So a top list of failing paths sent all its names once a minute. A floor of one record saved 20.
- Renewing a watch where that is cheaper than unwatching most of it: 12, but only once, in a chain's second minute.

## What is left, all on paper

| | kB | why it was not built |
| --- | ---: | --- |
| round the sums in open top lists to 0.1% | 24 | they would never be exact while open, and `after` leans on exact rows |
| cut 100 to 250 ms later, so that less of a slice is left over | 5 to 11 | producers without any lag would then begin each window with a few records, which misleads thresholds and bands |
| compress orders against the earlier ones | 7 | orders may be lost or relayed |
| code a long window's cell as the sum of two short windows' | 4 | a second look-up for each value at the hubs |
| bands for whole sites; rounded caps | 4; 2 | the first is promised 3% through faults |

Only all of them together would come near 400, and not in every run.

## Other data

Three sites at 20,000/s over 10,000 domains:

| | skew 1 | flat |
| --- | ---: | ---: |
| the exact listing | 43 | 69 |
| top 100 domains by bytes; top 100 paths | 9; 3 | 18; 87 |
| a top 100 whose last row has a few records, so that thousands tie | 22 | 16 |
| top 20 by `max(status)`, which all tie; the first 20 by key | 95; 43 | 169; 68 |

The last row sends every group. A threshold on the key would mend both cases, and was not built. With 1,000,000 domains the first minute takes 2,000: 440,000 new names and a million counts, for the listing alone. The top list takes 11 there.

Six queries over a real access log of 55,460 lines, at four sites of 1,000/s, took 37 both before and after. The listed percentiles fell from 4.1 to 1.8, and orders and a ranking by a percentile rose by as much.
