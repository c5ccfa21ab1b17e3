# Which limits hid a broken promise

Area: tests and the lab.

An independent reading of ace37b75 listed four promises that were weaker than at f884822, the known issues and limits that had been added since, and five places where the documents disagreed.
Each was held against [the promises](../../docs/promises.md). A *limit* contradicts none of them. Anything else is a bug, and is mended or among [the known issues](../../docs/known-issues.md).

## The weaker promises

| promise | verdict |
| --- | --- |
| P29, a repeated `DELETE` | A bug: [delete-by-name](../bugs/0.3.0/delete-by-name.md) |
| P136 and P4, a final needs a quorum of the sites | The price of a right answer. Without it, hubs that are apart make different finals. [Its cost](claims.md#what-it-costs) |
| P114, so does a change of the fleet | The same. That an override is unsafe beside sites that still run is a known issue |
| P148, `export` no longer prints "unchanged" | A limit of CSV, where text that a spreadsheet would run is marked as text |

## The limits

| entries | verdict |
| --- | --- |
| A flooded window lists only its heavy groups | **A bug that no list had:** [see below](#a-live-listing-in-a-flood) |
| Hubs that are apart revive a page; a leader's death under a held seal; a retry without a name; a late `DELETE`; `#Fields` lines with as many columns; finals on a small disk | Bugs. What is not mended of each is a known issue |
| `missing_because` says `timeout` for a costly question | It says `too_costly`. The entry was outdated |
| Top lists 18.5 s stale at a hub's return in a flood | [Mended](hub-returns.md#sixty-real-sites). Sixty sites then had [12.6 s](../runs/sixty-sites-third-run.md), in one run of a build that also shared tails. One machine cannot repeat it |
| 1,000 alerts for a rule; 2.1 billion rows; 50,000 leases; 256 columns; 120 sites for a hub of 8 cores; the memory of outer SQL | Sizes. 300 sites are an aim that is not reached |
| A quorum; witnesses; a site that is missing while its region is decided; panes that are 503 during a backfill | Waits that are the price of a right answer. Each is named in the answer or the reply |
| A returning hub takes eight sites a second | The price of the other hub's freshness. At the brief's 60 sites it is 8 s |
| Wide bounds in a sliding query's flooded windows; a flood's keys under a low floor | Degradation under a shortage of memory, and a cost in bytes. The bounds hold |
| A chart that reads records; a search that reads its whole span; one core for outer finals; a log that is written with zstd, xz or bzip2; the last reading at a busy hub | Costs in time, of which no promise speaks |
| Log lines cross the links; `rollup: false` leaves the hubs' finals | Both are what the user asked for, and the promises say so. A final never changes |

## A live listing in a flood

P36 says that a live listing is exact while its link has room. `FloodDetector` withholds a window's small groups after 50,000 names, whatever the link could carry. `FloodedListingTest` shows it on a link that is five sixths idle.

No fix was tried. The answer says that it is degraded, and its bounds hold. Sending every name while links have room would put a flood's millions of names through the hubs' main threads again,
and the brief's 15 s with every site flooded come first. A fix has to make the hubs' room part of the rule.

## Where the documents disagreed

| about | now |
| --- | --- |
| Raw records never cross | The promise names log lines |
| Revoking a certificate was "not built" | That line is gone |
| `missing_because` | See above |
| "No fault breaks these" | The promise points to the known issues, which each have a test |
| P36 in a flood | A known issue |
