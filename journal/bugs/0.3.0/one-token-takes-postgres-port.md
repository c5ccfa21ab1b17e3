# One token took every PostgreSQL session, and kept them when it was revoked

Area: security.

**Found** by an independent test of tokens. A leaking pool held 128 sessions at each hub. The operator still got 53300 15 s after `token rm`.

**Cause.** The limit on sessions had no share for a token, and a token was looked at only when its session asked something.

**Fix.** Sessions and their waiting results have [shares](../../decisions/token-shares.md). The thread that closes overdue connections also closes those whose token has been refused for 2 s, or has got another condition.
The 2 s keep a token's sessions alive while its file is copied anew.

**Tests.** The port's `LimitsTest.oneTokenLeavesSessionsForOthersAndLosesItsOwnWhenItIsRevoked` and `oneTokenLeavesRoomForTheResultsOfOthers`.
