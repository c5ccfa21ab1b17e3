# An independent check of alerts, the PostgreSQL port and the inputs

Area: tests and the lab.

Outside scripts were written from the manual and run on real processes, before the new code was read. They had a real Alertmanager 0.25, PostgreSQL 15, Kafka 4.4 and Chromium, and four cores of a busy machine.
Traffic was light, and no link was cut or slowed.

## What broke

Each is mended, and has a test that failed before.

| what | was | now |
| --- | --- | --- |
| `SELECT g FROM generate_series(1, 2) g`, and the same with `unnest` | a struct, and `count(x)` counted nulls | The alias names the column too, unless the query uses DuckDB's name for it |
| A statement that names the catalog | not translated: `7 / 2` was 3.5, and `LIKE 'owner\s'` found no table | It passes through both translators. It divides integers whole, since Grafana divides the server's version and no caller wants a fraction there |
| `t(x)`, VALUES, and the later sides of a UNION | their types were lost, so `x::int` of 2.5 was 2 | Types are also kept by place |
| `LIKE ANY(…)`, and `pg_size_pretty` over records | errors about an ESCAPE that nobody wrote, and a table that exists | Each names its cause |
| The rule `GROUP BY status ORDER BY status LIMIT 1` | a page for a row that no final had | [It waits](../bugs/0.4.0/rule-on-extreme-pages-falsely.md) |
| A question after large ones that succeeded | 422 | [The child is replaced](../bugs/0.4.0/child-keeps-freed-memory.md) |

## What held

| subject | tried |
| --- | --- |
| extremes | 48 rules that were true only of a window's first 25 s raised no page. 34 on ratios, means, percentiles and rising maxima paged in 3 to 4 s |
| sliding rules | Two blips of 7 s raised no page, and incidents did. New rules paged for the past within 2 s, and `for` ran on |
| upgrade and restarts | Four rules of 0.3.0 went through its upgrade. Its false page on `max(bytes) < 1000` ended and did not return. Both hubs were then restarted in turn, by SIGTERM and by SIGKILL, with under a second between them. No page was repeated, and incidents of 4 s during an outage paged once. It was repeated after the fixes |
| a missing site | Its records sent ahead held their alert until it was back. One that was missing all along held none of 12 rules, also after both hubs had restarted |
| the port | About 240 statements against PostgreSQL with the same 700 rows, 21 in DuckDB's own syntax against HTTP, the cookbook, and the dashboard over four ranges. psql's and SQLAlchemy's catalog commands gave the same before and after the fixes |
| formats | The four CDNs' samples, and 36 lines with odd markers and escapes |
| killed with a batch under way | 17 cases: a shipper or member of 0.3.0 whose request or reply was dropped, then the new one. In three, Kafka had deleted the header, and in two of those the killed member was new too. No record was lost, doubled or misread |
| OTLP | 12 errors, from 400 to 503, were all a `Status` |
| the console | The eight cases of [its entry](../bugs/0.4.0/console-shows-other-time.md). The search for a rounded rate and a time went by the API |

## Seen and left

- A missing site that had sent records ahead also holds a sliding rule's other alerts, since their windows overlap. That is the cost which [its entry](../bugs/0.4.0/records-sent-ahead-hold-no-alert.md) names.
- `search=` finds a whole time as it is shown, and no part of it, such as `07:13:15`.
- SQLAlchemy 2.1 lists tables but not their columns, for want of `CAST(x AS REGCLASS)`, and cannot connect through psycopg 3, for want of `to_regtype`. The manual names neither.
- `= ANY('{1,2}')` and `ORDER BY count` are errors that name no working spelling.

## The changed tests

All are as strict as before for what is now promised. Two expected failures became tests of a weaker promise, since the stronger cannot be kept: a cut-off hub's page, and lines that are in no file.
Two changes were also undone, to see why they were needed:

- Without its filter, seed 3 of the new rules in `AlertsUnderFaultsTest` misses alerts. Those that we read were all a flood's keys from the end of the order, as the cap of 1,000 would have it.
- With the old `MadeUpAnswer.missing`, three cases of `RuleStateTest` fail. Each needs a site that has had no record, which the old helper did not say.
