# A server's own message held a site's finals

Area: the shipper and formats.

**Found** by an independent test of the shipper. One line of nginx's error log, or of Istio's agent, made the lease silent.

**Cause.** The formats did not know those lines, so the lease waited for a mended format.

**Fix.** They are skipped, as are Traefik's in text. A line that HAProxy cut in its captured headers counts. Any other line with a time still holds the lease, with an error that says how to free it.

**Test.** `FormatResolverTest.aServersOwnMessageIsNoRequest`.
