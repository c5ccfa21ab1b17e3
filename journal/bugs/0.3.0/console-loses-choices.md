# The console lost what was typed or chosen

Area: clients and tests.

**Found** by an independent test of the console against its manual.

| it showed as | cause | fix |
| --- | --- | --- |
| Typed SQL was gone after Back, a reload or "Make it a standing query" | It was only in the field | It is in the tab's session storage, and replaced text can be brought back |
| Typed times were gone after another choice | Every choice wrote the old span into the fields | Every choice takes the span from the fields |
| An address lacked the charted column and rows, the window, and a one-time question | They were never written | They are |
| A drag selected nothing | The press redrew the table | Nothing is redrawn during a press, and only a click charts a row |
| A row beyond the first page was not charted | A stream has only first pages | The row is searched for in each window, one request at a time |
| "43,478" or a name with spaces around it found nothing | Texts were compared | The console trims, and [the hub compares numbers](search-misses-round-number.md) |
| Times were shown as numbers, and a span of days as "06:00:00 to 06:00:00" | Types and dates were ignored | Both are shown |
| Valid SQL for log lines was marked as an error | It was checked only as a standing query | It is then checked as a question too |
| A click on `SkycubeSiteMissing` seemed to do nothing | It only filtered the tiles | It also scrolls to them, and moves the focus to the filter |

**Tests.** `ConsoleAnswerChecks`, `ConsoleRecordsChecks`, `LongAnswerChecks` and `TroubleChecks`, in Chromium.
