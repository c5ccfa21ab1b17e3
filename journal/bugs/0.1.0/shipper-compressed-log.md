# The shipper dropped the later lines of a log that is written compressed

Area: the shipper and formats.

**How it showed.** nginx can compress its log as it writes it. After `--from-end` on such a log of over 2 MiB, no later line was sent, and nothing said so.
At 650 MB of text, no line was sent for as long as the log grew. The independent check of the shipper found both.

**Cause.** Every compressed file was taken to be finished. A skip therefore covered all that it would ever hold. And each flush started decompression
over, which went only 32 MB further at each look.

**Fix.** A compressed file under the name of a log is skipped only to its present end. Once it has been seen to change, each look reads it to its end.

**Not chosen.** Refusing such logs would have stopped those that are shipped well.

**Cost.** Such a log is decompressed from its start whenever it has grown, and other logs wait meanwhile. `--from-end` takes that long too.
The independent attempt to break the fix measured it on a crowded machine: a plain log beside 10 GB of text was up to 18 s behind, and 35 of its 100 lines were late. Beside 3 GB none were.

**Test.** `CompressedLogTest`. Its `aLookReadsOnlyWhatALongLogHasGained` shows that cost, and is expected to fail.
