# Lines were read by another file's header

Area: the shipper and formats.

**Found** by an independent test of [the fix for headers](fields-lines-confused.md). In two cases, lines were saved with swapped values.

**Cause.** A start gave the newest file's header to an older file that had none. And each part of the backlog was read afresh, although release 0.2.0 had stored a header only with the first.

**Fix.** A file inherits only from older ones. The backlog has one reader for each log.

That was not enough. In an upgrade under load and faults, 2,912 lines of an old backlog were read by the header of a file that began after the upgrade. Such a part now takes its own file's header, which its marks identify.
Lines that 0.2.0 had kept have no marks, and get the log's newest header, as they did then.

A second test found [more cases](stored-lines-miss-header.md), and this fix was replaced.

**Test.** `FieldsHeaderTest.aNewerFilesHeaderDoesNotNameTheColumnsOfAnOlderOne`, and `ReleasedStateTest`.
