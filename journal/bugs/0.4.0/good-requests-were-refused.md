# A shield's batch was 400, and a shipper kept its old token

Area: the shipper and formats.

**Found** by independent tests of the clients (`inner-requests-are-refused`, `token-change-refuses-shipper`).

**A posted batch of inner requests was 400,** which syslog-ng repeats for ever. Every receipt that saved nothing was refused. With a mapping and no bad line it is now 200.
Test: `SiteApiTest.aBatchOfAShieldsLinesIsTakenAndSavesNothing`.

**A shipper read `--token-file` again only after a refusal,** so each replacement of the token cost a 401, and a wrong new token showed only when the old one was gone. It now reads the file once a second.
Test: `IngestTokenTest`.
