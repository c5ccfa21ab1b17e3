# A stranger could fill a hub's log

Area: floods and overload.

**How it showed.** Without a token, 300 requests for `/console/a.a.a.(...)js` wrote 41 MB of log in 3 s, and each got 500. A request with two long
`Host` headers was logged whole, at any node. The independent check of security found both.

**Cause.** The pattern for a console file's name had a repeated group, which overflowed the stack, and each overflow was logged with its trace.
Jetty's parser warns of malformed requests in the sender's own words.

**Fix.** The pattern allows one short name and one extension, which is all that the console has. Jetty's parser logs only errors.

**Cost.** A malformed request leaves no line in the log; its sender still gets 400 with the reason.

**Test.** `StrangersRequestsTest`.
