# Bundles: one view for queries that differ in a constant

Area: the hub.

**Problem.** A report of one site's view cost a hub 17 µs however few groups it had, and at 300 sites that was the largest part of its
work. The usual mix of 10,000 queries has 3,518 views, and nearly all differ only in a customer's name. A throw-away patch with fixed
members had cut the reports fivefold.

**What was reached is about half that: 1.9 times fewer reports.** The rest is in views that a flood can enlarge, and they stay alone. See below.

## The design

- **A member keeps its plan, its windows and its finals.** Only the source of its totals changes. So claims, copying, parking, giving up and expiry
  needed no change, and a hub that uses a bundle can copy the finals of one that does not. A member may have HAVING, LIMIT and `GROUP BY site`.
  The price is that the hub has as many plans as before.
- **Each hub says for itself which bundles it uses,** in an entry of the catalog, and for windows that have not begun. Sites report what any hub uses.
  The second hub copies the first one's choice, which only saves bytes.
- **The hub's disk is the truth.** It deletes an entry in its name that it has no note of, and adds a noted one again that its later self had deleted.
  So no window changes its view while a hub keeps a disk. After a lost disk the sites report the members' own views again, until new bundles begin.
- **A member's own view stays demanded,** with no window to follow. The sites keep its totals, and a hub takes a site's sealed part from it if the site
  says that the bundle's records have gone. Without that, a hub that was cut off just as it made a bundle lost windows that the sites had kept for it.
- **Isolation is in the shape.** A member has one row for each constant, so no traffic can add a group. Sites always send all of such a view.
- **A revision names its bundle.** The same frames can tell more under one view than under another, so across views only an exact answer follows.

## What was considered, and not built

| design | why not |
| --- | --- |
| One entry for both hubs, two minutes ahead | A hub that is cut off as the other proposes learns of it late, and has shown the window from the old view. A second round moves the doubt, and does not end it |
| Members as a function of the catalog | A tombstone has no SQL, so a deletion would change the views of past windows |
| A bundle fixed in the definition | It would have to be complete when its first member is added |
| A view by the column over all its values | Five more listings of 50,000 groups, each of which any flood reaches |
| The bundle as a plan of its own, with slices of its answers | Fewer plans, but the hubs would have to agree on it, or could make different finals of a member after a write-off |

**Views with another key** are `GROUP BY status` for a domain, the domains of a parent, and top paths. They are 1,400 of the 1,721 that are left, with the percentiles.
The second is just what a flood of random names hits. In a bundle it would blur and delay the other members until their next window, through the caps, the tail, and the
loads at a new leader. Leaving the bundle at the next window does not keep the promise, and nothing bounds a status either.
To keep it, a site must take the flooded member out in mid-window, and the hub must answer it from its own view at some sites and the bundle at the others, with the
bundle's rows as lower bounds. That reaches steering, rollups and the merge of tails. It was not built. A cheaper step would be a schema that bounds a dimension, which would admit the 490 views by status.

## Figures

They are counts from `bin/skycube trial --sites 1 --rate 50000 --read 1000`, so they do not depend on the machine. A scratch patch counted the reports at
a hub, switched bundles off for the comparison, gave the first 1,000 of the 10,000 queries a refresh of 1 s, and added the harsh mix and the changes of queries.

| a site's minute | without | with bundles | |
| --- | --: | --: | --- |
| usual mix: reports in the second minute | 60,181 | 41,722 | the first bundles begin 25 s after the queries are added |
| in the third to fifth | 60,300 | 39,200 | the windows of five minutes are still in their own views |
| in the seventh | 60,378 | **31,602** | |
| views reported then | 3,518 | **1,721** | |
| kB up, over minutes two to seven | 778 | 770 | |
| kB both ways, the whole run | 6,213 | **6,306** | both hubs' entries cross once, which takes about 20 minutes to repay |
| ten changes of queries a second: reports in the third minute | 60,490 | 39,494 | each added query lives 20 s |
| kB up and down, over minutes two to four | 930 and 750 | 921 and 750 | |
| harsh mix: reports in the second minute | 81,475 | 66,595 | the run was stopped there, so it has no figure for bytes |

The trials that ended had no violations.

**The hub's CPU is not measured.** One run each of `bench --light --sites 20 --queries 3000`, on two cores, was starved with and without bundles: 0.54 and 0.55 cores,
with the main thread waiting for a core two thirds of the time, and both over the 15 s. It shows only that light sites and twins work with bundles, and its audit found no wrong answer.

**A wrong guess.** A site hashes each demand's view at every change of the catalog. With 256 constants in each member's demand, that was a third of a
trial under ten changes a second. A list now hashes by its ends.

**Not done.** A site still totals each member's own view, beside the bundle. Its cube therefore has a little more to do, and its coder less.

## What the simulator found

`simulate --bundles` adds one or two families to any scenario. Its members come and go in waves, and a flood's victim is among them.
About 140 seeds were run, alone and with `--operators`, `--absences`, `--visits` and `--leases`.

- **Operated seed 200008 regressed.** A hub was removed, the other deleted its bundles, and it was added again. Its waiting windows went back to the little that the
  members' own views had. A removed hub's bundles now stay in the catalog, where sites ignore them. They go when a hub of that name comes with a new disk.
- Operated seed 16 failed the judge of deletions, at an earlier commit. A site was started on a wrong folder 95 ms before the hub acknowledged a deletion which that site had
  confirmed, and the judge then counted no quorum. That has nothing to do with bundles, but their many deletions make it likelier.
- Reading the code found two more. Members that kept moving while a site was away would have left a bundle behind each minute, so a member moves no more once it is in six.
  And a hub on an old disk would have changed a window's view on hearing that it had deleted a bundle.
