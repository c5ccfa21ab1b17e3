# A flood's keys cross once, whatever the windows

Area: the link.

## The problem

With [sorted pages](tail-pages.md), five flooded sites sent 19% more bytes than in 0.1.0. Frames had spelled a name once for all windows. A tail was one whole window, so listings
by 10 s, by the minute and by five minutes each sent the same names, and a sliding listing sent them for every slide.

**Roofline.** Each name must cross once. In the runs below that is 1.07 MB for ten seconds of flood at a site, or 9.6 MB in all.

## Options

| design | why not |
| --- | --- |
| cut every window by the catalog's shortest listing | recurring names cross for each piece, also outside a flood, and a day has 8,640 pieces |
| the hub merges short tails into a long one, site by site | it decodes and packs every key once more for each length |
| **merge the final from whatever tails are there, and fetch the gaps** | built. The others were weighed on paper |

## What was built

A site could already give the tail of any sealed span, so only the hub changed, and no format did.

- `TailTiling` covers a window with the tails that are stored or wanted, and at most three gaps. A sliding window's last slide always gets a tail of its own, which the next windows use.
- The choice is made once for each site and window. If a site can no longer give a part, the hub asks for the whole window.
- A tail is kept for longer windows that end within an hour, while all tails take less than a quarter of the free disk.
- A merge holds a page of each tail, so the heap limits their number. At 16 GB each of 60 sites may have 30, and each of 300 sites six. Beyond that, the lighter ends of the window cross again.

## Runs

Sites of 50,000 records a second under 400 queries, with new keys in 64% of the records for 90 s, and one squeezed link. An outside harness drove them on six cores, one run each, so times are rough.
The nearest command is `bin/skycube bench --sites 3 --rate 50000 --queries 400 --seconds 125 --fault sites:flood@30+90`.

| | sites | kB a site, in all | all final after the flood |
| --- | ---: | ---: | ---: |
| 0.1.0, on the same traffic as the last row | 3 | 35,593 | not within 55 s, when the run ended |
| a tail for each window | 4 | 22,286 | 19 s |
| shared tails | 3 | 12,694 | 13 s |

No window of five minutes ended in these runs, so the gain is that of two lengths. Other work shared the cores during the first minute of 0.1.0. Tests: `SharedTailsTest`, `TailTilingTest`.

## What remains

- Names that recur cross once for each piece. A window that is full of recurring names, and not of a flood's, can therefore cost up to three times its own tail.
- Views with the same keys and different totals share nothing.
- A hub that was away may cut a window differently from the other, and then that part crosses again.
