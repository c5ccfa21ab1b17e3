# A full leader said too soon that it had stepped aside

Area: ingest and the site's log.

**How it showed.** In one run of the whole build in three, on a busy machine, `FullDiskTest.oneFullDiskStopsNeitherReceiptsNorSeals` saw
a leader apply two more entries after its health had said that it had stepped aside. Nothing was lost.

**Cause,** by reading. Entries that it had sent before its disk filled were still confirmed, and so committed.

**Fix.** It says so only once it no longer leads. That costs nothing, and the test is unchanged.
