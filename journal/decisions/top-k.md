# Top-k: ask, or send the view whole

Area: the link.

## The problem

A top 100 needs a hundred rows, but no site knows which. The simple cure is for every site to send every group, and for
the hub to sort. It needs no asks, no steering and no second round, and is exact at every refresh. The other is TPUT, made
continuous: sites send what passes a sieve and a cap on the rest, and the hub asks for the contenders by name.

Sending whole is the design `whole` of `skycube trial`. It is the same system with every demand marked whole, so it has the
learning codec too, and is far cheaper than the named rows that other systems would send.

## Figures

One query, 1 min windows revised every 5 s, 200,000 records/s and 50,000 domains at each site. Figures are kB for each
site and minute, both ways, with acknowledgements and keep-alives. All is in virtual time, one seed, with no wrong answer.

```
bin/skycube trial --designs built,whole --queries domains --sites 3 --reels 3 --skew 1.0      and 0.7, 0.4
bin/skycube trial --queries domains --sites 60 --reels 6 --minutes 2
bin/skycube trial --designs built,whole --queries domains --minutes 2 --case s0:flood@60+60
bin/skycube trial --designs built,whole --queries paths --sites 1 --minutes 1                 and --skew
```

| query | asks | of which down | whole | ratio |
| --- | ---: | ---: | ---: | ---: |
| domains by bytes, skew 1.0, 3 sites | 16 | 5 | 1,546 | 97 |
| skew 0.7 | 19 | 6 | 1,851 | 97 |
| skew 0.4 | 26 | 7 | 1,937 | 75 |
| skew 1.0, 60 sites | 12 | 3 | not run | |
| skew 1.0, one of 2 sites flooded | 16 | 5 | 7,832 | 490 |
| paths by requests, skew 1.0, 1 site, its first minute | 11 | 5 | 13,357 | 1,200 |
| skew 0.7 | 15 | 6 | not run | |
| skew 0.4 | 120 | 7 | not run | |
| skew 1.0, 3 sites | 12 | 6 | not run | |

With asks, no answer from 15 s into a window had bounds as wide as 0.01%, and each one that was recounted had all of the true 100.

## What asking costs

- **Half a second.** Freshness p99 was 5.9 s against 5.4 s at three sites, since an answer that a new contender has blurred is
  held back for the reply. Finals came at most 0.6 s later. With the longest round trips it will be more.
- **Code.** `hub/asks` exists for this and for HAVING and percentiles.
- **No CPU or memory is saved at the site.** It totals every key either way.

## What we learned

- Flatness hurts less than we feared. Domains are ranked by bytes, and their sizes spread them even when their popularity
  does not. Paths by count at skew 0.4 are the hard case: ten times the bytes of skew 1.0.
- More sites did not cost more for each. Each must keep a lower cap, but sites are alike here, with six sets of proportions
  among sixty, and nothing drifts. Real sites that differ more will need more names.
- A flood is free. Its keys have one request each and never pass a sieve.
- Whole is flattered on paths: a light cube repeats its 64 seconds, so many names come again that really would not.

Where no cap can rule a group out, as in a ranking by a ratio, the hub opens the sieve, and the two designs are one.
