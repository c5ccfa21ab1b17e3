# Which bad lines the finals wait for

Area: ingest and the site's log.

**The problem.** The shipper held its lease after four bad lines in a row. So a new layout's first three lines, and any among many of the old layout, were missing from exact finals and
counted in later ones. And four junk lines on a quiet log held a whole site's finals.

**Options.**

| option | why not, or why |
| --- | --- |
| Another threshold, or a share of bad lines | Every count errs both ways |
| Hold from the first misfit until a good line follows | After a reload, old and new workers write in turn, so the lease moves past the new lines. Junk on a quiet log still holds |
| Hold for every bad line until it counts | One record in 25 that the site rejects would delay every final by 15 minutes, for good |
| **Ask whether some format could make the line count** | Chosen |

Every record needs a time, so a line with none in any known spelling counts under no format, and nothing waits for it. A line with a time that the server cannot have written in the
expected layout is a request that a mended format could read. The lease waits for it while its window is open. That wait needs no timer in the shipper: the site's replies give `sealed_before`, so it ends with
`producer_wait` or `skycube lease end`, and old kept lines that are sent again hold nothing.

A client must not be able to start that wait. A garbled request counts, now also if its path is longer than a site takes. A line that fits once an unquoted header may hold any text is not in another layout.

**What cannot be told apart.** In each case two histories leave the same bytes, so any shipper treats them alike.

- A line that was torn just before its last value, and the first line of a layout that lacks that value. The second must hold the lease, so both do. That costs time and an alert, and never a total.
- A record that its writer got wrong, and the first record of a writer that has changed for good. Both are in the right layout, and the site rejects both. The promise of a final within 30 s
  covers a site that rejects bad lines among good ones, so the lease moves on once good lines follow.

The two tests of the known issue had the first kind of flaw themselves: one wrote `another layout` and the other `garbage`, and neither is a request in any layout. They now write real lines.

**Tests.** `LeaseTest.theLeaseWaitsForTheFirstLinesOfANewLayout`, `itWaitsForThemOnlyUntilTheSiteHasSealedTheirWindow` and `garbledRequestsOnAQuietLogDoNotHoldTheLease`.

## The details in release 0.4

**For which bad lines the lease waits.** The lease waits for a bad line if a corrected format could still put it into its window:

| the line | the lease waits |
| --- | --- |
| is a garbled request in the right layout | no: it counts, with `-` for what it lacks |
| has no time | no, since no format could read it |
| has a time, but is torn or in another layout | until the line counts, you give it up, or `producer_wait` has passed |
| is in the right layout, but has an ambiguous or rejected value | until a good line follows, or up to nine after a long run of bad ones |

After a line of the last two kinds, the log is *failing* until good lines follow. That usually means a changed layout, a
wrong format or a missing `--field`. The shipper logs an error and goes on keeping lines. Correct the arguments and
start it again, and nothing is lost. To let the finals go on without those lines, run `skycube lease end`.
