# A token's file with a byte order mark put the token into a stack trace

Area: clients and tests.

**Found** by an independent test of users' files. The shipper also sent a named token's whole JSON as its token.

**Cause.** Three places read such files, each in its own way.

**Fix.** All clients use `TokenFile.tokenIn`. It drops the mark, and refuses what fits no header without showing it.

**Test.** `TokenFileTest`.
