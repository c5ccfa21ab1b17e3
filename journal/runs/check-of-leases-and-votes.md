# Checking leases, the sites' vote, wider SQL and alerts from outside

Area: tests and the lab.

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
- Four of `calm`'s refused queries are served now. Four that sql.md still refuses took their place. The one with 5,000 parentheses got 409 and not 400, and now has too many characters.

## Where the check was wrong

- `lease-holds` first excused only batches made during a long silence. But a lease stays overdue until its backlog has been sent, which took 8 s more,
  and five batches were rightly late. It now goes by how far the lease was behind.
- The alerts' judges did not run on the forged records, so five planted lies went uncaught.
- No judge asked whether an alert that has ended stays so. The first bug below was found by reading the record, and `alert-stays-ended` came after.

- `saved-at-last` wanted a receipt even from a site that is written off, and so failed `years`.

The kept records were judged again after these changes.

## What it found

- **A hub on an emptied disk paged again for alerts that had ended** 67 s before. It had copied the final that resolved them, and ended them only 31 s later,
  when a site that had no part in them came back. 6baea712 was meant to mend that, but the same seed failed alike after it. The other hub had restarted 45 s *before*
  the alerts ended. It is a known issue.
- **The stream of a query with outer SQL had the id 0 for ever.** No final was skipped, but each reconnection replayed them all. 09de7e6e mended it.
- **`WHERE status = 'x'` was accepted** as a standing query, where 0.1.0 and DuckDB refuse it. e737fe62 refuses it again.

## The runs

Each had three or four cores, on a machine of 32 at a load of 60 to 150. None lost or doubled a record, gave a false bound or a wrong final, or missed a time limit.

| scenario, seed | commit | result |
| --- | --- | --- |
| `features` 81401 | c8a28ee0 | failed: the revived alerts, the id 0, and `lease-holds` by the check's error |
| `features` 81401 | 0705a422 | failed: the revived alerts |
| `calm` 81402 | 2ccba0d7 | failed: `status = 'x'` |
| `calm` 81402 | e737fe62 | passed |
| `years` 81403 | 2ccba0d7 | failed by the check's error, and passed when its record was judged again |
| `amnesia` 81404 | 2ccba0d7 | passed |

The second check, which is not in this repository, ran unchanged. It still wants every exact and complete answer to be final. The cases in which it
objected were compared by hand with the faults of their time, and fit [the documented waits](../../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final). "Cursors" are those over a lost disk.

| scenario, seed | commit | what failed |
| --- | --- | --- |
| hubs 81302, power 81305 | c8a28ee0 | nothing |
| write-off 81301 | c8a28ee0 | 9 answers not final while one of the two remaining sites was cut off; 3 batches that the written-off site refused; 1 cursor |
| write-off 81308 | 0705a422 | likewise: 4, 3 and 1 |
| missed change 81303 | c8a28ee0 | 1 cursor |
| old disks 81304 | c8a28ee0 | 15 answers not final at a hub on an old disk that heard neither the other hub nor every site; 2 cursors |
| storm 81306 | 2ccba0d7 | 37 answers not final, for about 2 s, while one site was cut off and another was hindered |
| regions 81307 | 2ccba0d7 | a cut-off site's own answer by region was not final; 1 cursor |

