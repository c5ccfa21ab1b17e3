# Cursors that last 30 s, in bounded memory

Area: the hub.

A cursor must work for 30 s, and every event of a stream carries one if the answer has more than a page. So a hub holds
each streamed revision of each long answer for half a minute, whether or not anyone pages on. In a flood one revision can
have millions of rows, and a new one comes every few seconds. At first we weighed the options by arithmetic alone.

| option | why not |
| --- | --- |
| a cache that evicts | breaks the 30 s exactly when answers are large, which is when people page |
| render the rest to disk | sorts and writes every row of every revision, for cursors that are almost never used |
| compute the revision again on demand | the hub keeps only the newest facts, on purpose |

**First chosen: hold the answer, and refuse at the door.** `Pins` could use a quarter of the heap. When that was full, a
*first* page that needed a cursor was 503. To put that off, a stream of a large answer paused for up to 6 s a round.

Both broke the contract. On heaps of 512 MB a flood's listings were refused for seconds on end (`lab/check/run deluge`, seeds
2 and 9), and at sixty sites a listing of 1.6 million rows, whose stream paused so, missed the 15 s.

## The charge was wrong three times

A hub of 512 MB died when three sites were flooded (`lab/check/run deluge --seed 2`). The charge had been 16 bytes for each
value listed, which left out the places that ORDER BY keeps for each row. We corrected that, and the hub died again.

The larger hole was one that this page had listed as harmless. A top 100 kept all the groups that it was chosen from, and
was charged for 100 rows. That needs only a reader whose `limit` is under the query's LIMIT, and a listing that shares the
view and so brings a flood's keys: 12 MB a revision. Such an answer now takes its rows along and nothing else (`ListedRows`).

The third was the keys, which had been charged a few bytes a row because revisions share them with their board. But a pin
also keeps the slabs that the board has outgrown, and the whole board once it is final. A flood's path has 200 bytes, and
with `site` in GROUP BY each revision has its own copy. A site's top 100 for `/v1/sql` still kept all its groups too. An answer
is now charged for all the keys and groups that it can reach. That is too much for shared ones, which only makes them move sooner.

## Moving revisions to disk

Once a quarter of the budget is used, the `Mover` writes the oldest revisions to files. A request that finds no room moves
some itself. Streams no longer pause, and a refusal is left only for a disk that is full or fails.

One revision of 2 million rows, with keys of 33 bytes and two counts with bounds. The writing thread's CPU time, in five
turns on a busy machine, from a throwaway loop around these classes:

| what is written | ms | MB | CPU for a second page |
| --- | ---: | ---: | --- |
| the rows, sorted and as JSON | 6,200 to 7,100 | 209 | a read, not measured |
| the raw arrays and all keys | 135 to 171 | 128 | not built |
| the raw arrays, without keys | 46 to 59 | 63 | not built |
| **varints, and only the keys that are new** | 44 to 78 | 14 | 2.4 to 3.9 s, once |
| nothing: it stays on the heap | | | 2.0 to 2.4 s, once |

We had expected raw arrays to be the cheapest. Varints cost the same, since what they take to code they save in the write,
and the hub syncs its frames on that disk. With such a revision every 2.5 s for a minute on a heap of 2 GB, moving took 4%
of a core and 289 MB of disk, nothing was refused, and no first page waited more than 8 ms.

- **The order is left to the reader.** The first one loads the revision, sorts it as the heap would have, and writes it back
  in order. Later pages read only their blocks: 100,000 rows in 50 ms.
- **Files are read and not mapped,** so they add nothing to resident memory.
- **A moved revision is still read from memory while the hub has it anyway,** as it has the newest of each window. So of the
  hundreds that move in a run of `deluge`, only a few are read from disk.

## What else keeps a revision

A `Page` did, for as long as its reader was slow, and also after the pin had expired. It now has only the pin's rows, which
can move under it, and the pin lasts until the page is written. `RowText` keeps text, under weak keys. A `Question` keeps
what it has shown and what it holds back, and `Showcase` and each `Mailbox` keep the same object as the former. So those
cost two revisions for each open window of each plan, whatever the number of readers. They are in no budget.

Four heap histograms of a hub in `deluge` bear that out. It had 16 to 30 open questions and 17 to 37 evaluations alive, pinned
ones included, while 48 to 92 revisions were on disk. At most 196 of its 512 MB were live.

## Through a restart

A cursor was 410 as soon as its process ended, which broke the 30 s.

**A hub's final answers** are on disk already, so their cursors keep nothing. The id is a digest of the plan, the window,
each site's position and the sites written off. A hub that does not know the id looks the answer up by the URL and compares.
The query's id would have been less: it does not tell two finals apart that differ by a write-off. Nor does a final's
`revision`, which names only the window.

**Any other revision** exists only where it was computed.

| option | why not |
| --- | --- |
| write it in the background | a kill right after the page, the very case to mend, still loses it |
| write only those that a reader has paged into | the first cursor is the one that is at risk |
| sync what is written | a disk's round trip in each first page, on the disk that frames wait for |
| **write it before its first page, unsynced** | |

It is written as the `Mover` wrote it before, and then a `Ticket` with its heading, its SQL and the checksum of each block.
Moving is now only letting go. A new process reads nothing until a cursor asks, and deletes what it found after 35 s.

We expected this to be too dear, since hardly any cursor is used. But the hubs for which it is dear were writing most of
their revisions already, for want of memory. On four cores of a busy machine, in two turns each:

| | before | after |
| --- | ---: | ---: |
| first page of a new revision of 10,000 rows, median ms | 2.0, 1.9 | 2.3, 2.5 |
| the same of 2 million rows | 34, 34 | 81, 87 |
| and of its window's first revision, which writes all keys | 36, 34 | 192, 196 |
| a hub of 3 GB that streams 400 listings of 10,000 rows: cores | 0.32, 0.29 | 0.34, 0.33 |
| its events with a cursor, a second | 87, 53 | 67, 80 |
| its polled first pages, median ms | 5.2, 5.7 | 6.8, 6.8 |
| its `cursors/`, MB | 156, 159 | 197, 176 |

The first three are from a throwaway loop around `AnswerPages`, the others from a throwaway script with real processes.
In `bin/skycube bench --sites 1 --rate 10000 --domains 10000 --queries 400 --seconds 75`, where few answers have a second
page, a hub took 0.13 cores before and 0.14 after, in one turn each.

## Through a power cut, and a deleted query

The table above refused to sync without having measured it. The files and the folder are now synced before the first page.
From a throwaway loop around `AnswerPages`, in two turns each, on a virtual disk and a machine at a load of 38:

| ms | unsynced | synced |
| --- | ---: | ---: |
| first page of a new revision of 10,000 rows, median | 0.9, 0.5 | 1.8, 1.3 |
| the same of 2 million rows | 53, 42 | 63, 50 |
| and of its window's first revision | 466, 263 | 305, 202 |
| 400 revisions of 10,000 rows at once, until the last | 331, 97 | 221, 257 |

That disk syncs in well under a millisecond. A revision takes up to four syncs, so a disk that needs 10 ms for one adds 40 ms.
We did not measure such a disk. Only the request's thread waits, and readers of one revision share the work.

A stored final answer now has a ticket too, with its SQL and window instead of rows. If the request no longer leads to the
answer, because the query was deleted or the body is left out, the hub asks that question as a look back. And every final
answer's id is now the digest, also a site node's, so a node without the ticket computes it again from the request's body.

## A lost disk

A revision that is not final, at a node that restarts without its disk, is the one case that we cannot keep.

| option | why not |
| --- | --- |
| let the other hub serve it | each hub makes its own revisions, from the frames that it has at that moment |
| copy it to the other hub before its first page | every streamed revision would cross the wide area, about 200 MB in 35 s for the 400 listings above, and each first page would wait for that. With one hub, or a cut between the two, there is nowhere to copy it |
| make it again from the positions in its heading | a degraded revision also depends on what each site had withheld at that moment, which nobody keeps. An exact one follows from the positions, but a hub cannot ask a site for its totals as of an earlier position |
| go on in a newer revision | rows would be skipped or repeated without a word |
| answer 503 until the 30 s have passed | the check would pass, since it looks for an early 410. But the rows would never come, and the reader would only learn that up to 30 s later |

So the reply is 410 at once, which is true, and the reader begins again. The contract makes no exception for a lost disk, so
this is a breach. `lab/check` used to print it and pass. It now fails. `browsers` used to meet the case only by timing: one run with
seed 25 judged no such cursor, and passed. It now holds cursors over the rollback on purpose. Then 5 of 5 were 410, and the run failed.

## What is weak

- A first page with a cursor now waits for the disk to sync its revision.
- If the disk fails or is full, the page is still sent, and its cursor ends with the process.
- A final's cursor does not hold the SQL. So at a node without its ticket it needs its query to exist, or its look back's body.
- The first reader of a moved revision takes all of it into memory for the sort, outside the budget, and large keys
  go into a mapped `Slab` until the next collection. A node sorts one at a time, so such readers queue.
  If the disk has no room for the sorted copy, each of their pages sorts again.
- With `site` or `region` in GROUP BY, revisions do not share keys, and each writes its own.
- Answers under 16 kB never move, nor does a revision's heading, with its sites and rollups. Some tens of thousands of them
  in 35 s would still fill the budget of a small heap.
- An answer larger than half the budget is charged half, so that it can be read at all.

## The details in release 0.4

**The room for cursors.** A node keeps each revision that has a cursor for 35 s, in memory and in `cursors/` in its data folder.
They may take a quarter of a hub's heap or an eighth of a site node's, and on disk 16 times that, up to a quarter of the
free room. A listing of 2 million rows that changes every 2.5 s needs 300 MB.
