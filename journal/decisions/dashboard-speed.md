# Panels, the first chart, and a top list with a percentile

Area: SQL.

All eight nodes of two sites and two hubs ran on two cores of a busy machine, so the times are rough. Old and new ran one after the other, and not in turn.

## Twelve panels over 15 minutes

Each site took 2,000 records a second. A panel's limits on `ts` are part of its view, so each refresh was a new view. It scanned all its records again, and wrote panes that nothing would read.
The least work is to scan the few new slices, and to merge stored totals for the rest.

| option | outcome |
| --- | --- |
| The hub leaves out limits that equal the span's ends | Grafana's limits are in milliseconds, and never do. Not built |
| A site stores each pane under the view without the limits and steps that do not divide it | Built. The reader already looked for such panes |

| a refresh with Grafana's limits | before | after |
| --- | --- | --- |
| by HTTP, ms | 3,544, 2,739, 2,778, 3,049 | 1,959, 1,519, 1,229, 1,378 |
| by psql, ms | not run | 1,531, 1,658, 1,795 |
| a site leader's CPU, ms | 1,550 to 2,410 | 330 to 950 |
| new pane files at all nodes | about 600 | about 25 |

The figures after are from seven minutes after all nodes had restarted. A minute after that restart, the first twelve panels passed their timeout of 10 s, and the next rounds took 1.6 to 3.1 s. The first load of a dashboard
still scans every record: 6.9 s with the old code and a cold hub. What remains has a flat profile, and the JVM's compilers take a third of it.

## The first chart after a restart

It has 1,440 windows of a query with outer SQL, and is asked 15 s after the hub is healthy. Later charts take 60 to 120 ms.

| | HTTP, ms | psql, ms |
| --- | --- | --- |
| before | 187, 1,184, 302 | 275, 405 |
| the warm-up also renders rows for both ports, and gives the second child a table | 195, 210, 1,186 | 231, 204, 181 |

Asked piece by piece, the cold front end had cost about 40 ms, and the open windows up to 45. The three changes were not measured apart. Debian's `psql` is a Perl wrapper that adds 40 ms, so these runs use the program itself.
The aim of 200 ms was met in two runs of six. Two runs took a second more. Both read the open window, but I did not trace the wait.

## A top list by a mean that shows a percentile

The 20 slowest of 600 domains cost 530 kB a minute at 200,000 records a second, or 14% of plain partials. Their means are nearly equal, so no threshold rules a group out, and every histogram crossed with its totals.

| option | outcome |
| --- | --- |
| The percentile in a part of its own, sent once the window is sealed | Open answers would lack it, and all 600 would be made exact. Not built |
| [Bands](percentile-bands.md) around each shown percentile | They serve 32 groups, and must follow a ranking that changes with each report. Not built |
| A group that the hub does not watch sends its histogram as one count | Built: 354 kB, or 9.4%, in one run with this query alone. None of 1,740 rows of open answers had a percentile wider than a factor of 1.5 |

The price is that a row which enters the list while a site cannot reply has a wide percentile until it can.
