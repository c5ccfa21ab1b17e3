# One place says what has become of a window

Area: the hub.

## The problem

Questions and queries over answers each went through a query's definitions, and worked out expiry for themselves. [Each missed another case](../bugs/0.4.0/expired-windows-pass-for-empty.md), and then added up what was left.

## The design

`QueryTimeline` cuts a query's life into stretches that are kept, expired or cleared from the catalog. It follows from the catalog and the retention alone. Whether a kept window is final, lost or failed is still found by reading it, and each of those already reaches the reader.

## The options

None of the other ways was built or measured.

| question | chosen | the other way |
| --- | --- | --- |
| the length of cleared windows | unknown, so a reader assumes the worst, and a definition is cleared only once no reader is within a day of it | Keeping it needs a new catalog entry, and would not help with what 0.4.0 has cleared |
| a hole in a table with no lower limit | 410 | Beginning after the hole leaves out windows that are kept, unasked |
| a limit in an unusual place | Every comparison of a window's time is found by name, wherever it stands, and DuckDB evaluates it for the expired windows and for some of 1901. If it tells them apart, the question is 410 | Pushing limits down through joins, WITH and OR needs a rule for each shape, and misses FILTER, CASE and HAVING. Refusing every test that is not understood would refuse most charts after 62 days |
| a new reader of a source whose `keep` was raised | Its bands leave out what had expired, for the windows that end after it was added | Leaving that out for all its windows would make backfilled ones final with no rows. A new member of the stored cut would be a new format |

## What is left

- A limit that comes through `USING (window_start)` from a lookup's column of that name, or through a later branch of a UNION under another name, is not seen.
