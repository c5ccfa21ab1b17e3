# The shipper stopped at an ordinary rotation

Area: the shipper and formats.

**How it showed.** Where a request repeats, as a health check does, a rotation by a real logrotate stopped the shipper with exit code 2
within 9 to 45 rotations, and again at each start. The independent check of the shipper found it, with the settings that our documents advise.

**Causes.** With `buffer=`, each worker writes the same seconds, so equal lines of two seconds turned up twice, which passed for a copy.
With `olddir`, the new log could hold a line equal to the last one read, and the old file was searched for only long after the refusal.

**Fix.** `ServerRepeats` excuses equal lines where a worker may have written them: at the end of the same text, and, if their request repeats
and they are of the last 10 s, at the start of the file that was emptied. A doubt now starts the search for a vanished file at once. And a
log's predecessor counts as rotated while the shipper has it open and it is not deleted, which covers an `olddir` outside the folder.

**Cost.** A log that is copied and then cut in place to its last 10 s passes for a worker's flush, if its requests repeat. Those lines are
saved twice; the two histories leave the same bytes. With an `olddir` outside the folder, a shipper that was stopped during the rotation may
still refuse. No format changes beyond those of [shipper-unnoticed](shipper-unnoticed.md). Speed was not measured.

**Test.** `OrdinaryRotationTest`.

**Not taken.** A trial never compared a text with its own continuation, which lets a log be appended to itself. It also excused only one
repeating request, so two health checks still stopped the shipper.
