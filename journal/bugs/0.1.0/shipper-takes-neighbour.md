# The shipper took another log for a rotated file

Area: the shipper and formats.

**How it showed.** `access.log` and `access.8443.log` had a shipper each. Once the first had been rotated to `access.1.log`, its shipper sent the second
log too, so those lines were saved twice. The independent check of the clients found it.

**Cause.** After finding a vanished file, the shipper followed every newer file there whose name differed only in its numbers.

**Fix.** A place remembers how many digits the name had. A counter does not stand for a date or a port of four digits, nor a date for either. And a file
that existed while the found one was still the log, and has been written to since, is refused as another log. `--when-unsure=skip` then leaves that name
alone for good.

**Cost.** One more refusal, and a few bytes in the checkpoint. A neighbour with a short number still escapes if it was idle, or did not exist, when the
place was found, unless its own shipper is running, whose lock then stops this one.

**Tests.** `EasilyDoubledLinesTest.aLogThatIsNamedForAPortIsNotTakenForARotatedFile` and `oneThatIsNamedJustLikeARotatedFileIsRefusedUntilTheOperatorDecides`.
