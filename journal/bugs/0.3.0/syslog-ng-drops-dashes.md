# The manual's syslog-ng destination dropped requests without bytes

Area: the shipper and formats.

**Found** by an independent test of the connectors: 9 of 9 requests whose bytes were `-` or empty never arrived.

**Cause and fix.** syslog-ng drops a message that `int64()` cannot convert. The destination now sends text, which loose records allow.

**Test.** `RealSourcesTest` runs the manual's destination, now with such a request.
