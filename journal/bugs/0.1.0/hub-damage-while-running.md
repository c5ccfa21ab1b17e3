# One flipped bit made an answer 500 for good

Area: floods and overload.

**How it showed.** One bit of a running hub's store went bad, inside a final answer. That answer was 500 from then on, while
`/health` said 200 and the other hub had a good copy. The independent check of the hub found it.

**Cause.** Only the hub's own thread stopped the hub for damage. Pages of a final are read on a request's thread.

**Fix.** `RocksStore` reports damage from whichever thread meets it, and the hub stops. Its next start sets the store aside
and regains its answers, as it does for any damage.

**Cost.** One restart of that hub, and its catching up.

**Test.** `RocksStoreTest.damageThatAReaderMeetsIsReportedSoThatTheHubCanStop`.
