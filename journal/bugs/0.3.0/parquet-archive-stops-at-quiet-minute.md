# A repeated Parquet export stopped for good at a quiet minute

Area: clients and tests.

**Found** by an independent test of the clients. Once a minute without records had expired, every run of the same export
ended with "records booked before … have expired", and later records expired unarchived.

**Cause.** A span without rows left no file, so each run asked for it again. And a 410 ended the run, so an archive that
had merely been paused for longer than the retention stopped for good too.

**Fix.** A span without rows leaves an empty hidden file, for records and for finals alike. An empty Parquet file would
need columns, which only rows tell. After a 410 the export goes on from the reply's `kept_from`, and names the expired
time at the end.

**Cost.** A folder whose quiet minute expired before this fix keeps up again, but exits with 1 until `--from` is moved,
since nothing shows any more that the minute was empty.

**Test.** `RecordArchiveTest`.
