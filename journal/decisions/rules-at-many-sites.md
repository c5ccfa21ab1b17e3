# Rules on ratios at 60 and 300 sites

Area: the link.

**Problem.** A rule's slack is shared by the sites. At 60 of them each gets less than one error, so every error of a small group crosses without the healthy requests beside it. Thousands of groups are then in doubt,
and the hub names each to every site. The aim was at most twice the bytes of eight sites.

**Method.** As for [400 queries](operators-bytes.md), with three rules on error rates and one on a mean, over minutes two and three of one seed. Every site has its own traffic.
With only 10 kinds of traffic among 60 sites, the mean's rule cost seven times as much, since each slow request then happens six times. Light sites share their traffic in that way.

| change | 60 sites with | kB before | after |
| --- | --- | ---: | ---: |
| no candidates are watched until the sites report relative caps, and a watch that is mostly stale ends by itself | 10,000 domains at 8,000/s | 49 | 36 |
| the factor rises to the slowest site's usual ratio | the same | 36 | 35 |
| no site gets a part of a record as slack | the same | 35 | 27 |
| candidates are ordered by a tag of 3 bytes, and spelled only where the site lacks them | 4,000 at 16,000/s | 31 | 27 |
| *lost:* a site resends a group whose delivered part overstates its ratio | the same | 31 | 30 |

The last traded names for cells. It is the commit "Try resending groups whose delivered part overstates their ratio".

**Result: missed.** With 50,000 domains at 50,000/s, 60 sites take 72 kB each, where 8 take 28. They have 7.5 times the traffic, so far more groups pass the floors and hover near 1.44%.
Of the 72, the cells of those rules take 38 and orders 16.
300 sites were run only in small, and before the tags: 55 kB with 2,000 domains at 1,500/s and 30 kinds of traffic. Two rules at 24 sites with 360,000 new names a minute each took 42.

**Next.** A group that is only in doubt crosses in every report while it is watched. Crossing when it has doubled would keep it out for a third of the cells.
