# A batch under another mapping was dropped as a retry

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** One agent posted the same health check's line for two virtual hosts, each with its domain in the URL's `map`.
The first request timed out. The second host's batch got a 200 and was not saved, and the first host's counted twice.

**Cause.** The digest by which a retry is recognised had the body, the token and the address, but not how the body is read.

**Fix.** The node that took a request remembers a digest of the body's format, `format` and `map`. Asked about a failure, it says yes only
to a request with the same.

**What failed.** The first fix put those into the body's digest. A node of the last release then no longer recognised a retry of what a new node
had taken, nor the other way round. An independent test of that fix showed doubled batches in a node-by-node upgrade. Now the log's digest is
unchanged, and the question between nodes has eight more bytes, which an old node ignores.

**Tests.** `SiteApiTest.anEqualBodyUnderAnotherMappingIsNoRetry`, and `UnnamedRetryTest.aNodeOfTheLastReleaseRecognisesARetryOfWhatThisOneTook`.
