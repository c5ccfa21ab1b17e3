# A scrape lacked a bound

Area: clients and tests.

**How it showed.** A filtered `max` of which a cut-off site withheld everything had the bounds 0 to 9,000,000 in the JSON, and no
sample in the scrape. An alert on `_high`, which the documents advise, missed it. The independent check of the clients found it.

**Cause and fix.** `AnswerMetrics` left out all three samples of a value without an estimate. It now leaves out only `_value`.
That costs two samples for such a value.

**Test.** `AnswerMetricsTest.aValueWithoutAnEstimateStillHasItsBounds`.
