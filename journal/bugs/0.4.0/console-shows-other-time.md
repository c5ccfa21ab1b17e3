# The console showed another time, or other records, than were asked for

Area: clients and tests.

Found by an independent walk through the demo in Chromium.

| what happened | now | what lost |
| --- | --- | --- |
| An alert of a rule over an hour led to the last five minutes, and "No record matches" | The span begins with the newest window that has the alert's row, or else with the one in which the alert began | The alert's whole life: after a day of firing that is costly, and partly expired |
| "Failing" meant 5xx, also for a rule on 404s | A button for each condition that the query counts by. The hub takes them from the sites' SQL, where `countif` and CASE have become FILTER | Finding them in the user's text, in the browser, for each spelling |
| A region's line vanished with its past when its site was cut off, and colours changed | The chart's rows come from the window that lacks the fewest sites, and keep their places | Keeping a row for as long as it has a point: a flood's new leader would never be charted |
| A charted row was drawn empty during a search for another | It is fetched, like a row beyond the first page. Until then the chart says that the gap is no zero | |
| A question on `event_ts` or `date_diff` got the last minute, called final | The last minute stands in only if the SQL has no condition on time. Otherwise the page asks for a limit on `ts` | Deriving a span from `event_ts`, which does not bound `ts`. The test is a pattern over the text, and errs towards asking |
| A typed filter kept its spaces, and 500 then 503 matched nothing | It is trimmed, and replaces the others on its column | |
| A link showed the newest windows | The address has the chart's end. Only the sender's own history entry says that it follows on, so a reload stays live | A button that copies a link: people copy the address |
| A time or a rounded rate could not be searched for | The hub finds both as they are shown | Matching any rounding: `0.3` would have found 0.34 |

A new test found one more: for 200 ms after a change of query, "Look into its records" could be pressed before the plan was known, and did nothing but end the stream.

**Cost.** A saved link no longer follows by itself. It fetches up to 30 windows one by one. A search with chosen rows asks once more for each of them and each window.

**Tests.** `ConsoleTimeChecks`, three in `ConsoleAnswerChecks`, and `ConsoleRecordsChecks.aTypedValueLosesTheSpacesAroundItAndReplacesTheOneBefore`, all in Chromium. The missing site is a made-up stream.
