# A late line brought an old header back

Area: the shipper and formats.

**Found** by an independent test of [the stored headers](shipper-restart-forgets-fields.md). After one late line in a rotated file, all 200 lines of the next file without a header were rejected.

**Cause.** Each run of lines made its file's headers those of the log, whatever the file's age.

**Fix.** Only the log's own file, or a run with a header in it, does that. The reverse was wrong too: after a restart, a late line in an older file without a header took the newer one. What such a file inherited is now stored.

**Test.** `FieldsHeaderTest.aLateLineInAnOlderFileNeitherTakesNorUndoesANewerHeader`.
