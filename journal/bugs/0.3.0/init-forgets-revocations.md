# `init` forgot the revocations

Area: security.

**Found** by an independent test of the operator's procedures.

**How it showed.** The secrets folder had lost `ca.pem`. `init` made a new one from `ca.key`, and after a restart with it a revoked node joined its site again.

**Cause.** The revocations are only in `ca.pem`.

**Fix.** `init` refuses, and says to copy the file from a node. Keeping the revocations beside the key would not do, since the key's backup is older than they are.
The secrets folder is now also synced after each rename, so that a loss of power cannot take a revocation back either.

**Test.** `ProvisioningTest.aLostTrustFileIsNotMadeAgainWithoutItsRevocations`.
