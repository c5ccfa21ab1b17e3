# Budgets for open windows

Area: floods and overload.

**Problem.** An open window took heap that nothing counted: 4.3 kB at a site's leader, even with no group, and 2.3 kB at a hub. Sliding queries have up to 60 each, and a held seal gives any query 180.
So 1,500 tiny queries killed a site with heaps of 512 MB, and 2,900 stopped both hubs ([the bugs](../bugs/0.4.0/open-windows-fill-heaps.md)).

## The design

| rule | where |
| --- | --- |
| An outbox makes its tables at their first use, and drops them with its last group | `WithheldTotals` |
| A chain's outboxes have a third of the heap, at 2 kB each, 2.4 kB more with tables, and 4.4 kB more while loading. A quarter of that is for sealed windows | `WindowPool` |
| A series is followed only if there is room for its loads. The present windows of a tumbling series always are | `WindowSeriesTracker` |
| Over the limit, the views with the most outboxes stop following their held windows, and then their sliding series. The hubs ask for those at the seal | `WindowPool` |
| A hub refuses sliding queries beyond one open window for each 12 kB of its heap, and 200,000. Queries with one plan, window and slide count once, and owners have their usual shares | `SlidingWindowBudget` |
| If the catalog has more, the queries with the most windows open each only for its last slide, or for a reader | `LiveQueryState` |
| A hub takes a deletion as soon as it knows who votes | `Readiness` |

Nothing changes on a disk or a link. A hub already copes with a series that a site stops reporting, as at a change of leader.

## Options

- *Only make outboxes cheap.* A held window now takes about 1.2 kB and a sliding one 1.7 kB, by class histograms of 33,000 and 59,000. That moves the wall by a factor of three, and a hold of 15 minutes under 2,000 queries still needs 430 MB.
- *Always drop a held window once it is reported.* Its totals would cross twice, and its open answer would miss late records, even at a site with heap to spare. So that happens only when the pool is full.
- *Keep a stub of a dropped window, so that nothing crosses twice.* A stub of 100 bytes still has no bound, and does nothing for a new leader, which must load every held window.
- *Only shed, with no admission.* A new leader begins all its loads in one turn, each with a second outbox. It would die before the first count.
- *Refuse by the sites' heaps too.* A hub does not know them, an absent site could not say, and the limit would change as nodes restart. The cap of 200,000 is what the supplied unit's 2 GB hold. A smaller site degrades.
- *Give the hub's windows a `HeapShare`.* The shares of windows already add up to 0.95, and a new one must come out of the totals or the kept answers, for every user. The limit is derived in `HubCapacity`, like that on keys, until the hub has one pool.
- *Count tumbling queries as well.* The catalog limits them to 20,000, and the count is a pass over all queries, which adding one of them is now spared.

The lab's harsh mix of 10,000 queries has about 11,000 windows of sliding queries, and the smallest hub takes 43,690.

## What remains

A hub does not count the windows that wait for a quorum, or that a stream follows while a seal is held. Readers can open the windows of a query that opens late. While a site does not follow a window, a reader who comes from the other hub with a newer revision may have to wait for its seal. A site's cube keeps some 100 bytes for each view and held slice, which no budget counts.
