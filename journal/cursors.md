# Cursors that last 30 s, in bounded memory

A cursor must work for 30 s, and every event of a stream carries one if the answer has more than a page. So a hub holds
each streamed revision of each long answer for half a minute, whether or not anyone pages on. In a flood one revision can
have millions of rows, and a new one comes every few seconds. The options were weighed by arithmetic, not by benchmark.

| option | why not |
| --- | --- |
| a cache that evicts | breaks the 30 s exactly when answers are large, which is when people page |
| render the rest to disk | sorts and writes every row of every revision, for cursors that are almost never used |
| compute the revision again on demand | the hub keeps only the newest facts, on purpose |

**Chosen: hold the answer, and refuse at the door.** `Pins` may use a quarter of the heap. When that is full, a *first*
page that would need a cursor is 503, and a stream waits and then sends the newest revision. No cursor dies early.

Refusal alone would let one huge query fill the budget in a burst and then stall all others for 30 s, twice the promised
freshness. So the last quarter of the budget is for small answers only, and a stream of a large answer paces itself to
an eighth of it, by up to 3 s a round, or 6 s if it would otherwise use up all of it. Revisions that share their rows are charged once.

## The charge was wrong twice

A hub of 512 MB died when three sites were flooded (`lab/check/run deluge --seed 2`). The charge had been 16 bytes for each
value listed, which left out the places that ORDER BY keeps for each row. We corrected that, and the hub died again.

The larger hole was one that this page had listed as harmless. A top 100 kept all the groups that it was chosen from, and
was charged for 100 rows. That needs only a reader whose `limit` is under the query's LIMIT, and a listing that shares the
view and so brings a flood's keys: 12 MB a revision. Such an answer now takes its rows along and nothing else (`ListedRows`).

## What is weak

The charge is still an estimate. An answer larger than half the budget is charged half, so that it can be read at all, one
revision at a time. On a small heap a flood's listings use up the budget, and their first pages are refused for seconds
on end. Writing a revision to disk only when there is no room for it would mend that, and is not built.
