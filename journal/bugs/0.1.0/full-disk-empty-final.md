# A node whose disk filled answered a question with a final count of 0

Area: ingest and the site's log.

**How it showed.** Another writer filled a site node's disk while a `POST /v1/sql` waited there behind a slow one. The answer was final, with the right
`through`, and counted 0 of 70,200 records. The independent check of the promises found it.

**Cause.** After a failed write the log starts anew, and the index of the records goes back to the last checkpoint. It stays there while the disk is full.
The question still had its later position, but asked that index which sealed slices hold records. So those after the checkpoint passed for empty.
Only scans checked the position, and an empty slice needs no scan.

**Fix.** `Records.sealedSlices` takes the reader's position, and refuses if the index is behind it. A question then gets 503. The roll-ups and the uplink
read the same way: the first try again later, and the second ends its chain.

**Cost.** None.

**Test.** `RestartedLogTest`.
