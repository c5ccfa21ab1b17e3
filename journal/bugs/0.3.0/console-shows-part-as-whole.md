# The console showed a part of an answer as the whole

Area: clients and tests.

**Found** by an independent test of the console, in a browser on the demo. The hubs' answers were right throughout.

| it showed as | cause | fix |
| --- | --- | --- |
| "The last 3 hours" had fewer records than 30 minutes, and 24 hours none | The span's end was rounded down to a step of the chart | Only its start is. The cut last step is drawn as unsettled, and says why |
| SQL for five minutes gave a fifth of the count, as final | The editor always sent the last minute as `from` and `to` | It sends no `from`, and uses the last minute only if the hub refuses that |
| With a site cut off, the chart said "final, 2 of 2 sites" | The chart asks for the breakdown's groups, and `site = …` rules the others out | The chart carries the breakdown's missing and written-off sites |
| Go sent nothing once the site was back | A panel kept any answer | It keeps only finals, and otherwise offers "Ask again" |
| "No line matches" after a timeout | Any empty answer got those words | Only a final without any mark does |
| 99.99978 was "100" | Five digits, whatever they gave | A fraction is never shown as a whole number, and tooltips have all digits |
| Pages of an open window repeated and skipped rows | Each page was fetched by `offset`, from the newest revision | Later pages follow the first one's cursor |
| An ended alert stayed "firing" while `/v1/alerts` was 503 | The failure was dropped | The list is marked as stale |

Looking for the same mistake found three more. The chart drew a final with a written-off site or lost data like any
other. `missing_because` and `kept_from` were shown nowhere. "Leave out" wrote `<>`, which also left out the nulls.

**Options.** The chart by site could have asked for all sites, but 300 sites in 61 steps are 18,300 rows for five series.
A cursor may expire after 30 s. Going back to the first page then would keep a slow reader from ever reaching the third,
so the page comes from the newest revision, with a mark.

**Cost.** A question without a limit on `ts` takes two requests, of which the first asks no site. A later page is no
longer refreshed.

**Tests.** `ConsoleRecordsChecks`, `ConsoleAnswerChecks` and `LongAnswerChecks` run in Chromium. `TroubleChecks` really
cuts a site and writes it off. Timeouts, lost data, expired records and the 503 are made in the browser, by changing a
real hub's replies.
