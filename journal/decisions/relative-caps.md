# Caps in proportion to a group

Area: the link.

**Problem.** Rules and floors cost far more than their answers are worth. Nine rules that few groups meet took 321 kB a site-minute, and a floor of 20 requests took 3,080 in a flood.
A plain cap cannot bound a ratio, so every group over a rule's floor was kept exact.

**Method.** `skycube trial --account` books each byte of one link, in virtual time. "Trial" below means that, with the traffic of an outside harness in place of the lab's, one seed and one run.
It gave 349 kB for the rules where real nodes gave 321. All figures are kB for each site and minute, both ways, without the first minute.

## Where the bytes went, and the least that they could be

| | trial, before | rough lower limit |
| --- | --- | --- |
| nine rules, 8 sites at 50,000/s | 144 names down, 115 cells of ratios, 67 of the mean, 3.5 of the percentile, 8.1 TLS, 1.4 votes, under 1 caps | 10: the idle link's 7, and about 120 true rows a minute |
| a floor that 48,000 groups pass | not run; a listing of them costs about 260 | 65: one exact count for each group is about 45, and the other queries 20 |
| 400 queries | 88 customers' histograms, 69 top lists, 24 other views, 22 orders and TLS, beside that listing's 260 (2 sites, after the change, without 5-minute windows) | 330, while the listing is exact every 5 s |

## One mechanism

A threshold may be a `Proportion`: a group crosses once it withholds more than `factor * (size + offset)`. The site reports the least offset that holds for all the rest, as a `RelativeCap`.

- **Ratios and means.** The size is what the group withholds of another measure. These caps add up to `errors <= excess + factor * requests` for every group (`RatioBound`).
- **Percentiles.** The measure is the number of values above a bucket (`ValuesAbove`).
- **Floors that many pass.** The size is what the group has sent. It then crosses when it has nearly doubled, five times a minute in place of twelve, and one that passes by a factor of two is still sure.

The hub never reads the SQL for this. `LimitSearch` and `RatioExclusion` try made-up groups on the plan's own interval arithmetic. So `100 * errors > 20 * requests`, a success rate under a limit and a ranking by a mean
all work, and a group exactly on a threshold comes out as in the answer. It costs a second evaluation and some hundreds of probes, which were not timed.

## What each change gained, in trials

| the rules | kB |
| --- | ---: |
| before | 349 |
| caps relative to a group's whole size. It is simpler across chains, but counts the delivered requests twice | 65 |
| caps relative to what is withheld | 54 |
| the percentile's one histogram is withheld too (3.4), and a watch lasts 0.4 windows in place of 25 s | 42 |
| a watch lasts a whole window. A group that is out only while exact was named again every 25 s | **38** |
| the factor at the usual ratio, or 0.3 of the way to the threshold, in place of 0.125 | 39, 42 |
| sites share 3/4 of the slack in place of half (against 54) | 57 |

| the floor | kB |
| --- | ---: |
| growth, calm | 218 |
| with twice the floor at each site, and less growth | 225 |
| flooded and squeezed | 214 |

The flood stays out because refinement no longer halves a cap below one record. It names the remaining candidates, unless all that a site withholds is cheaper than their names.

| the three ratio rules alone | before | after |
| --- | ---: | ---: |
| skew 0.7, 4 sites at 50,000/s | 198 | 15 |
| skew 1.3, the same | 63 | 9 |
| two rules by path over a real access log of 55,460 lines, 4 sites at 3,000/s | 23 | 9 |
| 60 sites at 7,000/s, so about the total of eight at 50,000/s | | 26 |
| 60 sites at 50,000/s, with 8 different mixes | 321 | 76 |

## On real nodes

Three new seeds each. Four workloads ran side by side on 32 cores, and the figures before are from earlier runs.

| | before | kB | the hubs' link | the whole run, for each site | violations |
| --- | ---: | --- | --- | --- | --- |
| floor in a flood | 3,080 | 238, 229, 238 | 214 to 224 | 1,306 to 1,357 | 0 |
| nine rules | 321 | 36.3, 36.3, 37.6 | 21 to 22 | 179 to 189 | 0 |
| headline queries | 292.5 | 300.1, 284, 299 | 276 to 291 | 1,368 to 1,382 | throughput in one run |
| 400 queries | 550 | 609, 531, 576 | | | late finals and freshness in two runs, throughput in one |

Running them together was a mistake: receipts took 2 to 17 s, so the last two rows prove little either way. They missed their limits in every run, and must be run alone.

## What went wrong

A site kept a cap's offset until new records came. If its link had room for only some of the wanted groups, the offset of a sealed window never fell, and the window never became final.
Seed 147 of `RelativeCapsTest` found that, as one of 60.

## Steering

`SteeringGate` lets a window's wish reach the sites' orders only when it has changed, or every 14 s while something is withheld. A site that lacks a watched group is still reminded at once.
The saving in CPU was not measured. Each site still has its own `StandingOrders`; sites with equal wishes could share one.

## Not done

- **400 queries at 400 kB.** Only the buckets near a percentile need to cross in detail, which might save 70. Top lists over the keys of a listing repeat its counts. Both together would still miss.
- **A floor below the number of sites.** Each site's share is then under one record, and a flood crosses. Totals by hash bucket would need about 3 million buckets for 300 million keys under a floor of 200.
  That is some 3 bits a key in place of 60, so it would pay, but it is a second kind of evidence for the codec and the ledger.
- **Flat data, ties, and conditions joined by OR** cost what they did.
- **The [long hold](../bugs/0.1.0/long-hold.md).** A newcomer's doubt is the plain cap of a site that cannot reply, and no proportion lowers that.
- **Votes.** Most of their bytes are the witnesses' marks: one for each seal, from both hubs, to six sites.
- **A gap, found by reading,** let an exact answer become degraded. It has since been [shown and closed](../bugs/0.2.0/exact-answer-degrades.md).
