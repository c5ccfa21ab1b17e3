# A second attempt at 400 kB for 400 queries

Area: the link.

**Result: missed.** The first two changes below are in the product. The designs that lost are in c00a0e88.

**Method.** `skycube trial --account` at three sites of 200,000/s, with an outside harness's queries and traffic, which is up to 0.5 s out of order.
Queries that only repeat the large listing were left out. Figures are kB a minute on the first site's link, over minutes two and three of one seed.

Before any change that was 482, where real nodes had taken 466: the listing 315, top lists and rules 85, percentiles 41, other views 7, orders 16, and 18 for the rest.

| change | gain | outcome |
| --- | ---: | --- |
| a pause ends a round of reports in `EvaluationSchedule` | 18.5 | kept |
| a long window's cell is coded as the sum of two short windows' | 7.3 | kept |
| report 10 ms before a slice's end, in place of 150 | about 6 | dropped: `DegradationsTest` then saw no answer degraded by time |
| report after the end, and withhold the new window's first records | about 6 | lost: the listing saved 12, but top lists lost their echoes |
| order all names by tag | under 3 | lost: it adds a round trip |
| ask only once for a rule's new candidates, at 60 sites of 8,000/s | -5 of 26 | lost: watched cells are cheap, and names are not |

A round that lacked a site was completed by that site's next refresh, and stayed out of step. A new window was then evaluated by one site's records,
whose percentiles missed their bands, and those grew from 12 buckets to 410 in every minute.

**The limit.** With every true rate known, a refresh of the listing has an entropy of 22.1 kB, and the codec takes 22.6. That is 266 kB a minute on this seed,
so no coding gives the headline queries a safe margin under 300. Rounding the sums of open top lists would save about 15 on paper, and they would never be exact.

## A live listing can be degraded in its first refresh

Under `FrameCredit`'s first 25 kB, 26,000 new names took four round trips on a real site at 300 ms, or 1.0 s of the hub's hold of 2 s. At full rate on a quiet machine,
1, 0.9876 and 0.9924 of a live listing's answers were exact, where the last release had 1 in all three runs. On crowded cores we then traced it: the first refresh was pressed, and the hold ended before its names had crossed.

| option | verdict |
| --- | --- |
| A larger opening credit (eb6bc3db) | It failed `BusyHubsTest`: a later flood spends it at a slow hub |
| Count the chain as new from its first groups | The long hold of a new chain no longer applies in a window's first seconds |
| **Hold a listing that was exact, while every pressed site is within 5 s of its chain's first groups** | Chosen |

In a trial with 40,000 domains, that took the degraded answers from 1 to 0 on a link of 28 kB/s, which is now `TrialTest`'s case, and from 3 to 1 at 25 kB/s. From 30 kB/s on there were none either way.
The test's first draft had 12 kB/s, and failed with and without a hold.

## Rules on real nodes

Nine rules at four sites of 50,000/s took 24.6 kB over 180 s, with no violation. Eight sites, 300 sites and the flooded floor of 200 were not run.
