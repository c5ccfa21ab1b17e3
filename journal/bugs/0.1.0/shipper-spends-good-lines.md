# The shipper had the site reject good lines

Area: the shipper and formats.

**How it showed.** With two logs of which one had another layout, all 100 lines of that one were rejected and never read again, and the
shipper exited with 0. And of two JSON logs that each began with a byte order mark, one lost its first record. The independent check
of the shipper found both.

**Cause.** Both checks looked at the batch, which mixes files. One fitting line of any log switched off the check of the format. A site
skips a byte order mark only at the start of a body.

**Fix.** A look now keeps its lines file by file (`LinesRead`). The format is checked for each log, and the refusal names the log. The
shipper leaves out a byte order mark that begins a file.

The check starts anew with each process, so one garbled line just after a restart stopped the shipper. That was found by reading. A few such
lines at the end of a log that has had records now wait until the next lines show what they are.

**Cost.** A log in the wrong format now stops the shipper's other logs too, until the arguments are mended. No format changes. Speed was
not measured.

**Tests.** `ChangedArgumentsTest.aLogInAnotherFormatIsRefusedThoughASecondLogFits`,
`oneGarbledLineAfterARestartWaitsForTheNextButANewLayoutIsRefused` and `theByteOrderMarkOfEachLogIsLeftOut`.
