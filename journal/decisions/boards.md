# Boards, and a console for 300 sites

Area: the hub.

**The problem.** An operator on call had no screen with traffic, errors and latency together, and needed five clicks from an alert to its lines. The first screen
fetched all queries, and had been seen at 300 sites only against a mock. All figures below are single runs on three cores of a busy machine.

## What a board asks

| option | outcome |
| --- | --- |
| A standing query for each panel | Not built. Each filter would add views to every site, a reader's token could open no board, and a new filter has no past |
| One UNION ALL for the whole board | Not built. A flood's top list would hold up the charts, and one expired column would fail all panels |
| **One-time questions, shared by panels with the same groups** | The eight ready-made panels ask four at once. In the demo, at 1,000 records a second and round trips up to 300 ms, they took 1.5 to 2.3 s |

A current chart keeps its final steps, and asks only for the newest 5 to 10 s. That also shows since when a site is missing, which one question about the whole span cannot.
Totals and top lists do not add up from steps, so they read the span again, and lose all of a missing site's part. They say so. Their cost at a site with 200,000 records a second was not measured.

**Lines as each site's arrive.** A question for each site would exceed a token's 16, and the browser's six connections. But a hub shares one plan among like questions. So the page holds one long question open,
and sends the same with a timeout of 1 s to see what has come. The hub needed no change.

**One check.** Files, links and forms all go through the hub's `BoardChecker`. A second check in the browser would have drifted from it, and cannot compile SQL.

**uPlot.** [The first console](console.md) drew by hand, since a line claims values between its points. Giving each step two points avoids that, and brings axes over a month, a shared pointer and dragging.
The canvas has no text, so an element lies over each step for the keyboard, its marks and its exact values. Its jar is used, since the build has no Node.js.

## 300 sites and 10,000 queries

The hubs were real, and the sites light, 277 of them twins. The times are from the start of navigation until sites, finals, rules and costs were all on the page.

| load | ms |
| --- | --- |
| `bench --light --sites 300 --queries 10000 --mix customers --rate 200` | Three cores could not carry it. With 359 queries added, the hub gave 503 now and then. The two loads that it served took 2,323 and 2,607 |
| `--queries 3 --rate 50`, three sites cut, and 9,997 cheap queries added by HTTP, on 24 views in all | 1,156, 836, 696, 1,011 |

The list of all 10,000 had 4.1 MB, and took 426 ms by itself. The hub now searches, sorts and cuts it, so the first screen fetches 216 kB, of which the status is 167.
A hub that is busy with 10,000 views was not tried. The board's totals and lists came from 297 sites within 14 s. Its charts stayed empty, since light sites total every record under the time 0. So none has been seen at that size.

## What went wrong

- After each question the page rested for twice its time. The first question after a cut takes the whole 20 s, so the charts stood still for a minute, just when a site had failed. Steps now rest for 15 s at most on that account.
- An alert's WHERE of `status >= 500` as a board's filter would make every error rate 100%. Such terms go only to the lines.
- A board of an hour waited a minute for lines that were newer than its first question. Lines now wait for the seal, and a quick question is repeated sooner.
- A link that loses its end can be a sound link to something else. Links now end in `end=1`.
