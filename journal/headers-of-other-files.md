# Lines were read by another file's header

**Found** by an independent test of [the fix for headers](fields-lines-confused.md). In two cases, lines were saved with swapped values.

**Cause.** A start gave the newest file's header to an older file that had none. And each part of the backlog was read afresh, although release 0.2.0 had stored a header only with the first.

**Fix.** A file inherits only from older ones. The backlog has one reader for each log.

**Test.** `FieldsHeaderTest.aNewerFilesHeaderDoesNotNameTheColumnsOfAnOlderOne`, and `ReleasedStateTest`.
