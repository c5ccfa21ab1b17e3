# A batch under another mapping was dropped as a retry

Found by an independent test of intake.

**How it showed.** One agent posted the same health check's line for two virtual hosts, each with its domain in the URL's `map`.
The first request timed out. The second host's batch got a 200 and was not saved, and the first host's counted twice.

**Cause.** The digest by which a retry is recognised had the body, the token and the address, but not how the body is read.

**Fix.** It also has the route's format, the media type, `format` and `map`.

**Cost.** While a site's nodes run two releases, a retry that goes from one release to the other is not recognised, and is saved.

**Test.** `SiteApiTest.anEqualBodyUnderAnotherMappingIsNoRetry`.
