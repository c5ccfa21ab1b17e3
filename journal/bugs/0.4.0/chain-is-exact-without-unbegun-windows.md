# A chain of queries over answers was exact without windows that had not begun

Area: the hub.

**Found** by an independent test of the core (`chain-is-exact-without-unbegun-windows`).

**How it showed.** With 100 records in one batch, three answers that covered it said `exact`, with sums of 100, 200 and 300.

**Cause.** A window that has not begun has no answer, and is left out. [The earlier fix](coverage-over-answers.md) allowed only for records that were booked ahead. But such a window of a source that looks back counts older records.

**Fix.** An open answer has only lower bounds while it needs such a window, anywhere along its chain (`SourceReader.needsUnbegunReader`). A source that reads only its own time costs no exactness.
Working those windows out was the other option. It would run the source's SQL once for each of them in every revision, and show sums that count a record for windows which are still to come.

**Cost.** Such an answer is exact only once its source's last window has begun. Rules go by the rows as read, as before.

**Test.** `DerivedQueriesTest.anOpenAnswerIsNotExactBeforeAllTheWindowsThatCountItsRecordsHaveBegun`, with chains of three and four.
