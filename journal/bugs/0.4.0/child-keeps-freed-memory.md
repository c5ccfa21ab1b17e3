# One statement's memory made the next one fail

Area: SQL.

## The problem

`RandomStatementsTest` failed once on a busy machine. Its last question, over a lookup of one row, got 422 "needs more than 512 MiB". The hub's log had one line from a child: its JVM could not commit 4,096 bytes.

The machine's load was a wrong lead. The kernel limits a child's mapped data to 1,024 MiB, and the child's allocators keep what a statement has freed. We read `VmData` of a real hub's child after each of these, all of which succeeded:

| statement | MiB mapped afterwards |
| --- | ---: |
| `SELECT 1` | 90 |
| 6 million distinct values | 453 |
| a text of 200 MB | 781 |

A text of 300 MB then got 422, although a new child computes it. Another sequence left 1,015 MiB, so that the JVM's next few pages would have ended the child, whatever the statement.
Children pass between tokens, so one customer could fail another's question. A child was replaced only after it had failed itself.

## Options

| option | verdict |
| --- | --- |
| Repeat a failed session in a new child | Every statement that really is too large would run twice, and a session's callers have state |
| Have the allocators return memory | Not tried. There are three: DuckDB's, the C library's and the JVM's. Returning pages does not unmap them: one child had 726 MiB mapped and 88 MiB resident |
| **Replace a child that has more than its slack mapped when a session closes** | The slack is 320 MiB, so every session begins with room for DuckDB's whole limit and the whole heap |

## Cost

Closing a session reads one file in `/proc`. After a session that has mapped over about 230 MiB, the next one may wait about a second for a new child, and loads its lookups again.
That also goes for a standing query whose outer SQL takes so much at each revision; we did not measure one. An idle child no longer holds 400 MB.

`DuckDbPoolTest.theMemoryOfEarlierSessionsDoesNotCountAgainstTheNext` fails without the change.
