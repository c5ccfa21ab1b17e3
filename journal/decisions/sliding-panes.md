# Sliding windows from panes

Area: the hub.

**Problem.** Each open window of a sliding query has its own totals. A listing of an hour by the minute is sixty of them, at each site and at the hub.

The figures are rough: one run each of `bench --light --sites 8 --seconds 150 --seed 7` on four shared cores, with that listing of 50,000 domains added after 30 s, with `since`, and not read.

| | hub's cores | the other queries |
| --- | --: | --- |
| whole windows, the new codec | 0.93 | 344 violations: over 15 s stale, and finals missing |
| whole windows, the new ledger too | about 0.5 | 373 violations |
| panes | 0.11 | none; at worst 7.1 s stale |

The three headline queries alone took about as much as the last line, and one of them has the listing's view.

## Options

| option | verdict |
| --- | --- |
| Apply a shared block to its windows lazily | Each site's cells still go into sixty windows: nine times a plain minute (estimated). |
| Add up the finals of a tumbling query when somebody reads | A final cannot give back one site, which a write-off needs. |
| **Sites report panes; the hub merges each over its sites once, and adds up the merged panes** | Chosen. It takes listings of 15 slides or more, without percentiles or locations. |

## What the simulator found

1. After a new chain, the present pane arrived before the ones that had been sealed meanwhile. Covering the site with unlimited bounds understated `late`, and left healthy listings degraded: 36 of 40 runs failed.
   A new chain now reports all the panes of the open windows together.
2. The same plan can be pending by panes and whole. One copied the final, and the other waited for ever.
3. In a flood the window's large groups must be watched in each pane.
4. **Records counted twice:** an ask that waited for its turn loaded a pane that a series had loaded meanwhile.
5. **Records left out:** a new series spoke for panes that the site had sent before, and that the hub had dropped.

The last two were found by the last two kinds of scenario that were tried, so more are likely. All five are mended there, and its last 63 runs passed. Both come from following a series from before its seal, which `SeriesFollower` was not made for.

## What a second reading changed

- The mend for 2 let two pending answers write one final, and two large ones could have mixed their parts. A plan that uses panes now has a fingerprint of its own, so they share nothing.
- A large final took `late` from its last pane alone. Whole windows and panes now make their coverage with the same code.

`skycube simulate --panes` gives any scenario such listings. 202 runs broke no promise: seeds 1 to 116, and 60 with `--operators`, 16 with `--leases` and 10 with `--slips`.
On two real sites, with a leader killed and a link cut, eight finals of 60 slides equalled the one-time
answers for their spans at both hubs. Four of them had SQL above the aggregation.

## Rules stay whole

A pane would have to send all that passes a sixtieth of the rule's threshold, so panes would cost bytes. Whole windows turned out cheap. These are from `skycube trial` with a window of 300 s and 200,000 records a second:

| rule | kB a site-minute, tumbling | with 60 slides |
| --- | --: | --: |
| a domain's count of 5xx | 5 | 11 |
| a domain's error rate | 8 | 29, with one site in place of two |

The second takes a hub under 0.01 cores for that site. It takes the site roughly 0.1, since each of its 60 outboxes merges every increment. That part is now [shared](shared-slides.md).

## What is left

- A window that ended during an outage keeps its last answer, or has none, until the site has sent all its panes.
- There are no roll-ups, and `after` fetches no missed frames. In a flood the finals come from whole windows, at the old cost.
- A new chain sends all panes of the open windows again, although the hub has most of them.
