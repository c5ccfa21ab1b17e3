# Log lines through a hub

Area: SQL.

## The problem

Finding 67 failing requests meant exporting 49 MB from a site. A hub should list lines by a filter, an order and a LIMIT, with no more than the LIMIT on any link.

## Options

| option | verdict |
| --- | --- |
| Messages of their own for lines | They would need their own pacing, relay, retries, coverage and fleet rules. Not built. |
| GROUP BY all columns, with ORDER BY and LIMIT at the hub | It is right today, but no cap can rule a group out by its key, so every line crosses. |
| The same, and the view keeps only each site's first lines (`FirstRecords`) | Built. No new message or fold. |

In `LogLinesTest`, 300 lines of six columns cost a site 3,146 to 3,472 bytes, for sealed and open spans alike.

## What went wrong

A line's count was 1 at first. Seed 22 then gave an answer that was called exact and lacked a site's newest second. A hub takes a report with the same total count as the last for a repeat,
and keeps the tighter caps. A full list always had the same total, so the old list's "nothing is withheld" outlived it. Telling the ledger which views are lists would have
added an exception to three rules. Instead a line now counts as its batch's position. The total then rises exactly when the list changes, which is all that those rules need.

With an expression in ORDER BY, I first let the hub take every site's lines and sort them in DuckDB. That is 3 million rows for 300 sites, and lines left over from an earlier reading would make the two hubs'
parts differ. Now DuckDB's sort key crosses as a further key, and the hub applies the LIMIT as for any list.

The site's name was first a location, as in GROUP BY. A hub then makes one table for each site, each with the lines of all sites: by arithmetic, 720 MB for 300 sites and a LIMIT of 1,000. It is now a key of the view.

## Open spans

Following an open window would put one group for each record into the live totals, beside the receipts. So such a view is never followed. It is read once, as of a cut, and reported as a window that starts over.
A span that is about to be sealed waits for the seal, or its lines would cross twice.

## Expressions

Asking first for a column's distinct values, and then for the lines with those that pass, needs no DuckDB at the sites. But it ships every path to find ten lines.
So the site's child process works them out, only while a search runs.

## The details in release 0.4

**How a search runs.**

- A term of ORDER BY may end in `COLLATE NOCASE`, `NOACCENT` or `NFC`. Other collations are refused there.
- Lines that tie, or have no ORDER BY, go by `ts`, the site's name, and the order in which the site saved them.
- Each site searches its own records, and sends only its first lines: no more than the LIMIT, after its standing queries' reports. It sends them again only if its
  leader or its connection changes meanwhile, or if the question waits over 12 s for another site while its span is still open.
- The answer's `sites` and `missing` say what it covers. For a span that has ended, or ends within 3 s, the sites wait for the seal and the answer is final.
  Otherwise it comes at once, as of each site's `through`.
- A search is quickest in the order of `ts`, since it stops at the 5 s that fill the LIMIT. In any other order it reads the whole span.
  A list of values for the first text dimension, such as `domain`, skips most records that are over ten minutes old. An expression makes it use one thread. A site runs two searches
  for the hubs at a time, and one for each token, apart from its saving and totalling.
- The sites work out up to 16 expressions in WHERE and ORDER BY with a DuckDB of their own, once for each distinct value that the plain conditions leave.
  A value to order by may have 20,000 bytes.
- Lines need their records, so an expired span is 410. A hub keeps the lines that it has answered with for two hours, as it does any one-time answer.
