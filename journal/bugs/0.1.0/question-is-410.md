# A one-time question was 410, although the sites had the records

Area: the hub.

**How it showed.** A standing query's window was 410, because its final may have been lost with a hub's disk. A one-time question with the same text was 410 too,
and blamed the sites. The independent check of the operators' tools found it.

**Cause.** Queries with one plan share their open windows, and the window was given up for all of them.

**Fix.** It is given up only for a standing query. The one-time question gets the exact open answer. The 410 now names both of its possible reasons.

**Tried and lost.** A final answer for the question. Finals are stored by plan, so an emptied hub would copy it and show it as the standing query's.

**Cost.** Such a question waits for its `timeout`, and its answer is not called final.

**Test.** `AbsentHubTest.aOneTimeQuestionStillGetsThatWindow`.
