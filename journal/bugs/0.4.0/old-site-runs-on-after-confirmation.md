# A site of the last release ran on after the confirmation

Area: the hub.

**Found** by an independent test of the operator's tools, `old-site-runs-on-after-confirmation`. A new site on the old package gave receipts, and no window became final.

**Cause.** Each feature went by the hub's own fleet. `Watched` left before the fleet was stored, and the site hung up on it every time.

**Fix.** A session holds back every message whose tag format 9 lacks, until its peer has stored a fleet of the present format. The list names the old tags, so a new message is covered without being listed.

**Cost.** Those messages wait a round trip on a session whose ends had different fleets.

**Test.** `SessionTest.aNewerKindOfMessageWaits…`.
