# Alerts that silence cannot resolve

Area: the hub.

Operators could only scrape answers into Prometheus and alert there. A scrape sees one window, so a row vanished when a window began or
its site died, and the page resolved just when it mattered.

## Where the deciding happens

| option | why not, or why |
| --- | --- |
| inside the hub's evaluation | it would see the sites' own totals, and so know which site a row is true for. But that code is about to be rebuilt, and SQL above the hub has no such totals |
| **a follower of the public answers** | chosen. `RuleState` needs only `Answer`. The price is that an alert is held by every site that reported, not only by the one that failed |
| one hub leads and sends | needs an election, and fails with the link between the hubs. Alertmanager already merges equal labels |

## Decisions

- **Which sites hold an alert.** A dead site stays in the `sites` of every later window, so "all of `sites`" lets a site that was missing all along hold for ever. "`sites`
  less `missing`" drops the failing site 15 s after it dies, while its records still keep the row true. So a site holds if it is not missing, was heard since the window began, or
  held the alert before and is missing now.
- **`for` by the clock alone** fires on one burst: with windows of 10 s and `for` 15 s, the wait ends before the next window is complete. The wait now counts only up to
  the end of a window that has the row.
- **Late windows.** A watermark ("nothing older than the newest complete window raises an alert") needs no memory, but never pages for what a cut-off site brings back. Each
  rule instead remembers its last 1,000 resolutions, and falls back on a watermark only beyond those.
- **Upper limits** are found by asking whether more of the same traffic could end the row, from the signs and degrees of the terms. Looking for `<` would miss `100 - n > 0`, and
  "any count on the small side" would delay `errors > 0.05 * hits` to the window's end.
- **The lease is an hour.** Prometheus uses four evaluation intervals, by which the death of both hubs resolves every page. A day would leave a page stuck that long after a
  lost disk. By Alertmanager's rule for merging, a later post cannot shorten a lease without ending it, so "let it lapse unless the other hub renews it" is not to be had.
- **A hub that is cut off** from a site and from its twin holds that site's alerts, and its renewal after 30 s would page again for what the twin has just resolved. To stop renewing would let silence
  resolve the page if the twin is dead. It renews such pages after a third of the lease, which covers most cuts. The price is that an Alertmanager which restarts between two requests lacks them for that long.

## Under load

One run of two sites and two hubs on four shared cores, with a receiver that only records. An alert came from both hubs 0.5 to 1.3 s after its receipt, also just after a flood had been saved, and while a rule
had 1,000,000 true rows. Both hubs showed 1,000 alerts and 999,000 more within 10 s of that window's beginning, and had picked the same 1,000. With 2,001 rules that one group met, all had come from both hubs after 1.8 s.

## What the seeded test found

`AlertsUnderFaultsTest` runs the simulator's faults under three rules whose twelve groups hover at their thresholds.

| seeds | what happened | mended by |
| --- | --- | --- |
| 2 of the first 40 | both hubs were wiped at once. Each took the windows that it had missed for the other's business, and nobody paged | the hubs tell each other since when they have been present. Being in reach now says nothing of the past |
| by reading the failures with old disks | a returning hub resolved by one missed window, found the row again in the next, held that back as stale, and so ended the other hub's page | a missed window never resolves a fired alert by itself |
| 52 and 191 of 200 | a power cut took the newest state of a rule, and an older window then resolved its alert | a rule's state is synced before it is shown, with one sync for all rules that wait |
| 22, once the judge checked for revivals | a `_maybe` row of a new window made a resolved alert undecided, and an older window then fired it again | an alert that was never true ignores windows up to the one that resolved its group |

The first judge was wrong in 26 of 200 seeds: it held a rule to answers that were still in its inbox, or that a later revision had overtaken. It now hears when a rule reads the rows.
A review found the second judge too lenient. It let a site that had delivered the group's records and then gone missing hold nothing, and it took a row of any age as cause to fire. It now goes by the records, and by the window that resolved the alert.

## What remains

See [hubs that are apart](../bugs/0.3.0/hubs-apart-end-live-page.md).

## The details in release 0.4

**Pages through failures, with their timers.**

| a hub restarts, or was paused | It renews and ends nothing for 15 s. It does not repeat the pages that the other hub has sent meanwhile, unless that hub stops before it has reported them, which it does every second. |
| a hub loses its disk | It finds the alerts again, and `for` starts over. A page that only it had sent lasts out its hour. It pages for old finals that it has to make again from the sites. |
| a hub is cut off from a site | It holds that site's alerts, and raises `SkycubeSiteMissing`. |
| from the other hub too | It renews those alerts every 20 minutes or after a failed request, with the annotation `unconfirmed`. It ends a page only once nobody has renewed it for a minute. If Alertmanager restarts, or is out of reach for 50 minutes, it can send an `unconfirmed` page that the other hub has ended. |
| one hub gets a backfill over a window later than the other | The incident can page twice. |
| an Alertmanager is down or slow | It delays no other. The hub tries again after a second, and gives a request 10 s. What is refused with 400 or 422 goes again with the renewals. An alert that fires and ends meanwhile notifies nobody. |
