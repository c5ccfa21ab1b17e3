# Histograms that are fine only near their percentiles

Area: the link.

**Problem.** Under 400 queries, 50 customers' percentiles took 97 of 549 kB a site-minute. Each report had some 350 buckets for each group, at 5 bits each, which is their entropy.
The answers read two of them.

**Method.** `skycube trial --account` with three sites, the queries and traffic of an outside harness, and the second minute of one seed. Figures are kB for each site and minute.

## Options

| | kB | |
| --- | ---: | --- |
| every bucket | 97 | |
| a fixed coarse histogram, and the fine buckets of some of its cells | about 28, on paper | 22 coarse cells cost as much as the bands themselves |
| a summary with an error in rank | not built | its error straddles a bucket's edge, so bounds are 5% wide |
| bands that each site chooses around its own percentile | not built | sites' medians differ by far more than a band |
| **bands that the hub chooses, and one count for each gap** | **22**, and 2 more in orders | 3.4 of it are the splits that make finals exact |

## The rule

A cell of a histogram says that *at least* so many values lie in a run of buckets. Runs may overlap, and the hub takes the heaviest set of them that lie apart. So a change of the bands takes nothing
back: the site sends each new run with all that the window has had in it. Cells still only grow, so chains that start over and copies between hubs needed no change, and bounds cannot widen at equal coverage.

A band is as wide as a percentile strays in a window's first report. One that is missed grows by the whole gap, the answer is held for the round trip, and 8 s later it narrows again.
A site that has heard nothing sends every bucket. A final never depends on those orders: it asks for all buckets of any site that leaves its rank in doubt.

Bands for 1.5 deviations in place of 2.5 cost 5 kB more, in misses. Bands for 3.5 cost the same.

## Rankings and thresholds by a percentile

These need no orders of their own. A site that is told to send the groups with many values above some bucket sends all that lies 16 to 32 buckets below that as one run. Watched groups cross whole.
The 20 slowest of 10,000 domains by their 99th percentile fell from 218 kB to 111. Most of the rest is some 600 groups a report that have one slow request.

## What has no bands

- Percentiles over whole sites. They are promised 3% also while a site cannot reply. That costs 4 kB.
- A listing's groups beyond a window's first 32.
- Sliding windows. They share their blocks, but each would have to keep its own buckets.
