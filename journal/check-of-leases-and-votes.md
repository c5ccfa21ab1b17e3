# Checking leases, the sites' vote, wider SQL and alerts from outside

Since 0.1.0 the documents promise leases, retries without a name, a vote on finals, nearly any SELECT, alerts and resumed streams. None of
that was in a recorded history. [The earlier runs](independent-checks.md) have the checks before these.

## The new scenario

`lab/check/run features` has four sites, since with three a lost quorum leaves one site, and a quorum of three of four can be told from a majority of two.

- Two producers with leases fall silent for about a minute, while a leader loses its disk and a hub is killed. One site waits for 15 minutes, and one for 25 s.
- A sender without a name times out twice, retries at any node, and then sends the same body as a new batch. It gives up only while both peers
  of its node stand still. A sender that gives up at random may race with its 200, and is then allowed to count twice, so no judge could object.
- One site is cut off, then a second, and a hub loses its disk meanwhile. Queries about Europe must stay final, and then must not become so.
- Four queries have CASE, `round`, subqueries and time buckets. SQLite gets each in another spelling. Its own `round` goes by decimal digits, so the oracle has DuckDB's.
- A rule pages a stand-in for Alertmanager. Readers change hub every few seconds with `Last-Event-ID`.

## Judges that changed with the promises

- `final-means` demanded that every exact and complete answer is final. It now excuses one while faults of the last 15 s may have kept a
  quorum from that hub. The new `no-quorum` demands the opposite while a quorum is surely cut off.
- `finals-agree` also compares `silent_producers`.
- Four of `calm`'s refused queries are served now. Four that sql.md still refuses took their place.

## Where the check was wrong

- `lease-holds` first excused only batches made during a long silence. But a lease stays overdue until its backlog has been sent, which took 8 s more,
  and five batches were rightly late. It now goes by how far the lease was behind.
- The alerts' judges did not run on the forged records, so five planted lies went uncaught.
- No judge asked whether an alert that has ended stays so. The first bug below was found by reading the record, and `alert-stays-ended` came after.

The kept record was judged again after these changes.

## What it found

- **A hub on an emptied disk paged again for alerts that had ended** 67 s before. It had copied the final that resolved them, and ended them only 31 s later,
  when a site that had no part in them came back.
- **The stream of a query with outer SQL had the id 0 for ever.** No final was skipped, but each reconnection replayed them all.

