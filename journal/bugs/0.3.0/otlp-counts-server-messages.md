# A failed request counted twice through OTLP

Area: clients and tests.

**Found** by an independent test of OTLP. Caddy logs a failed request twice. Once a collector had parsed the lines, both were saved.

**Cause.** Only the members that the mapping reads were taken from a log record, so `skip` never saw `logger` or `msg`.

**Fix.** Those members are taken too, and Caddy's error logger alone marks a message.

**Test.** `LineSyntaxTest.aServersMessageIsPassedOverAlsoIfACollectorHasParsedIt`.

**That fix lost requests,** as a second independent test found. It took a fixed list of members, and not those by which Traefik's `skip` knows a request. With `ts` and `status` mapped otherwise, all were passed over.
Now every word of the pattern is taken, and a message of Traefik must have a text. `LineSyntaxTest.aParsedRequestWithRenamedMembersIsNotTakenForAServersMessage` shows it.
