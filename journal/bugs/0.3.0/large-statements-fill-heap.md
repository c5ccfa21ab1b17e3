# Large statements, sent together, stopped a hub

Area: security.

**Found** by sending ten kinds of large statement, 12 to 90 at once and all with one token, to a hub of 512 MB and a site node of 384 MB. Each kind alone was refused or answered.
But 48 statements of 40,000 tokens at the PostgreSQL port, beside 28 questions with long lists or nested macros, ended the hub with `OutOfMemoryError`.

**Cause.** [Each statement was bounded](nested-nullif-stops-node.md), but their sum was not. The test of random statements sends one at a time by each way.

- A session of the port counted as 1 MB. While it waited for a child to tell a parameter's type, its tokens took 7 MB. They were counted only afterwards, as a portal.
- The syntax trees of a list of 24,000 values take 70 MB with their copies, and one token can have five statements cut at once.

**Fix.** The port counts a message's `StatementMemory` against its budget before it reads the SQL. A statement whose trees are large first waits for one of its pool's places, of which there is one for each 384 MB of heap.

The most that was live, in MB, by `jcmd GC.class_histogram` about once a second, in one run each:

| load | node | before | after |
| --- | --- | ---: | ---: |
| 48 statements of 40,000 tokens at the port | hub | 349 | 57 |
| 12 questions with 24,000 values | hub | 369 | 136 |
| the same | site node | 250 | 143 |
| the mixture above | hub | it stopped | 137 |

**Other options.** A limit on a statement's size that follows the heap would let one hub take a standing query that the other refuses. To refuse a second large question at once would fail a dashboard whose panels share a long list.

**Cost.** Below 768 MB of heap, questions with more than about 2,500 values are cut one at a time, whoever sends them, and one that has waited 20 s is 503. Smaller ones need no place.
With 512 MB, one token can have four of the largest statements under way at the port, and the fifth is 53000.

**Tests.** `LargeStatementsTest`, and `LimitsTest.aLargeStatementNeedsRoomBeforeItIsReadAndGivesItBack`.
