# syslog-ng stalled on a batch of bad messages

Area: the shipper and formats.

**How it showed.** With the destination of `docs/ingest.md`, word for word, 300 bad messages in a row stopped syslog-ng 3.38. None of the 400 good
messages behind them was saved in 152 s. The independent check of the shipper and other sources found it.

**Cause.** A batch with no good line gets 400. syslog-ng takes that for a lost connection, and sends the same batch again every 60 s.

**Fix.** The documented destination has `response-action(400 => drop)`, and `time-reopen(1)` so that a real failure costs a second and not a minute.
The test now takes its destination from the document, so the two cannot part.

**Cost.** None at the site. Those who copied the old destination must add the line.

**Test.** `RealSourcesTest.syslogNgSendsArraysOfWhichOnlyTheBadElementsAreRejected`, whose input now begins with 600 bad messages.
