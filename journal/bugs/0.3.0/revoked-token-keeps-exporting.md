# A revoked token went on reading its export

Area: security.

**Found** by an independent test of tokens. An open export gave all its 500,000 records in the 40 s after the token was revoked.

**Cause.** Each long reply had to look at its token itself, and only streams did. Even a stream did not while it waited for a slow reader.

**Fix.** The HTTP port's sweep, once a second, resets every connection whose request's token it has found refused twice in a row. So no handler has to think of it.
An export stops reading the disk, and a site's question its outer SQL, once the connection is gone.

**Cost.** One look at the tokens each second for each request under way.

**Test.** `HttpLimitsTest.revokingATokenEndsItsRequestsWhateverTheyWaitFor`.
