# The warning of a certificate's end overlooked the one for HTTPS

Area: security.

**Found** by an independent test of renewals. With only `nodes/NAME.pem` handed out, the metric said 825 days while HTTPS had one.

**Cause and fix.** `NodeCredentials.expiry` read one certificate. It now gives the earlier end of the two.

**Test.** `NodeCredentialsTest.theEndThatIsReportedIsThatOfTheCertificateForHttpsIfItComesFirst`.
