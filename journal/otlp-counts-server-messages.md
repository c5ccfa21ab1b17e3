# A failed request counted twice through OTLP

**Found** by an independent test of OTLP. Caddy logs a failed request twice. Once a collector had parsed the lines, both were saved.

**Cause.** Only the members that the mapping reads were taken from a log record, so `skip` never saw `logger` or `msg`.

**Fix.** Those members are taken too, and Caddy's error logger alone marks a message.

**Test.** `LineSyntaxTest.aServersMessageIsPassedOverAlsoIfACollectorHasParsedIt`.
