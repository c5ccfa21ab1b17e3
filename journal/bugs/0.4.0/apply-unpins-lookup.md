# `query apply --replace` gave a pinned query a new lookup

Area: clients and tests.

**Found** by an independent test of the clients (`apply-unpins-lookup`). Applying an edit of one file replaced a billing query whose file had not changed, and its next final billed another customer.

**Cause.** `QueryFolderSync` counted an outdated lookup as a change of the file, but only under `--replace`, so the run without it said "unchanged".

**Fix.** An unchanged file leaves its query alone, and a remark names the older version. An option to renew lookups would be a new feature, and an edit or a `PUT` with `replace=true` already does that.

**Test.** `CommandChecks` had asserted the replacement, and now asserts that there is none.
