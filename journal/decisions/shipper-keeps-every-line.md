# The shipper spent lines that no answer counted

Area: ingest and the site's log.

**How it showed.** A variable was added to nginx's `log_format` under a running shipper, and all 500 later lines were lost. A missing `--field` cost 200 of 200 lines, and a retired site 200 of 300.
A torn write in a gzip log cost the 500 lines after it, and a gzip log that rotation compressed again 200 of 500. `--once` exited with 0 each time.

**Cause.** A line counted as done when it was read. Only `FormatCheck` stood in the way, a guess by regular expression that stopped looking once one line had fitted.
The state held records and not lines, so even a kept batch could not have been read with a mended format.

**Options.**

| option | why not, or why |
| --- | --- |
| Exit at any run of four bad lines | Lines then wait in files that rotation deletes. A client that sends four garbled requests stops a quiet server's shipper. It cannot cover what only the site rejects |
| Check lines against the schema before sending | It repeats the site's parser, and cannot know the site's clock or time in service |
| Two stores, for held and for rejected lines | Lines must move between them when a good one follows, and the lines of old and new workers interleave after a reload |
| Send all kept lines again at every start | A `--once` from cron would have all garbage of eight days rejected every minute |
| **Keep every bad line raw, in one store. Send it again when something has changed** | Chosen. The site stays the only judge, and `FormatCheck` is deleted |

A threshold remains, four bad lines in a row, but no line depends on it. It decides only whether the lease stands still and whether `--once` fails.

**What it needed of the site.** A receipt listed only 100 bad lines, so the rest of a batch was in doubt. It now has `rejected_lines`. Against an older site those lines are kept apart and never sent again.

**Old lines at a first start.** Skipping them by default spends lines, and keeping them would copy a log's whole past into the state. So the shipper refuses. The check is made when a batch is built and not
at the start, because under a wrong format the times cannot be read, and the mended start would have poured them in.

**Gzip.** A torn member runs into the next, which then decodes to lines that nobody wrote. So members of up to 4 MiB are checked first, and a torn one gives only what its own bytes hold. An index of members, one for every 256 KiB
of text, also ends the decompression from the start at each flush. That took 18 s at 10 GB, and was not measured again; `CompressedLogTest` shows that old text is not read.

**A full backlog** used to give up deleted files beyond 256. Exiting, as was proposed, would close them all. They are now kept open, which can fill the server's disk in a very long outage.

**What failed.** At first a JSON record under `--format nginx` was a bad line. `RandomOperationsTest`, which changes the format between starts, then found lines unsent in 14 of 30 seeds: such lines had always
been saved, so one shipper can follow both kinds of log. They are records again, and a new variant of that test uses a format that nothing fits.

A run of `RandomSlipsTest` with ten times its seeds then doubled 6 lines in 1 of 800 cases. That seed failed in 25 of 150 repeats, and in none on the code before this change, so the change looked guilty. The cause was
older, and depends on the machine's speed: after a lost state, an older file in an `olddir` passed for a successor if it was changed in the same millisecond as the log. A test that sets the two times equal fails on both. Their lines now decide.

**The leak.** Lines that did not fit went to the site as they were, and so to `/v1/rejected` with addresses and query strings. Sending only the reason was not enough: Caddy's JSON has a `ts`, and passes for a record. So the site shows no text from a shipper.

**Cost.** The checkpoint holds a batch twice, as lines and as records. A batch with a bad line takes two more writes of it.

**Tests.** `EveryLineCountsOrIsKeptTest`, `CompressedLogTest`, `MissingLinesTest`, `RejectedLinesTest`, `OutageTest.withoutRoomForABacklogNoDeletedFileIsGivenUp`.
