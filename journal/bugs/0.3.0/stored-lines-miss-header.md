# Stored lines missed their `#Fields` line

Area: clients and tests.

**Found** by an independent test of [an earlier fix](headers-of-other-files.md). Of an old backlog whose file had gone to `olddir`, 110 of 190 lines were kept as bad. Lines that were kept under `skip = #` stayed bad after the format was mended.
Lines that were kept under a forgotten `--format` were read by the log's newest header, with swapped values.

**Cause.** Lines that were stored without a header got the likeliest one.

**Fix.** Nothing is guessed. `HeaderSearch` finds the very line in the log's files, and takes the header that held there. A line whose file is gone gets `#Fields: ?`, and is kept with that reason.
The exception is a log of which no file has any header: that is read by the format's own names, as its live lines are. A skipped header is now stored too. It still names no column, since a format may skip it on purpose.

Finding the file by its marks was the first idea, but kept lines have none, and a header may stand anywhere in a file.

**Cost.** Sending such lines again reads their files. An old backlog whose file is deleted now needs an operator, even if the guess would have been right.

**Tests.** `FieldsHeaderTest.keptLinesGetAHeaderThatTheWrongFormatSkipped` and `linesThatAnotherFormatKeptAreReadByTheirOwnFilesHeaderOrNotAtAll`, which fail without the fix, and `ReleasedStateTest`.
