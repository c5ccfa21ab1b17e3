# The console gave two questions the wrong span

Area: clients and tests.

**Found** by an independent test of [the console's fixes](console-shows-part-as-whole.md).

| it showed as | cause | fix |
| --- | --- | --- |
| A sum over all of `answers.NAME` was headed by a span of 5 s | A question that reads no records gets the shortest span | The page shows only the span's end, and offers no records |
| A count of 7,600 since `now() - INTERVAL 10 SECOND` led to 4,000 records | `/v1/explain` spelled `now()` out as its own time | It takes the question's `to`, which the console now sends |

**Test.** `ConsoleAnswerChecks`.
