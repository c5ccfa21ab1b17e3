# A site on a congested link could not be retired

Area: the hub.

**Found** by reading, and shown by `slow-site-cannot-be-retired`: all seven tries failed with round trips of 3.4 s, and with 2 s too.

**Cause.** A ballot gave a retiring site 3 s. A grant counts only after an exchange of catalogs, so each phase takes two round trips, which explains the run with 2 s. The other hub also took the vote over after 4 s.

**Fix.** Hubs time each site's replies. What exceeds half a second lengthens the wait for a retiring site, the wait before a takeover, the time to agree and the command's own wait.
A first try also timed repeated requests. The reply to an earlier copy then made a slow site seem quick.

**Cost.** Finals wait for as long as such a vote takes. Nothing changes while replies are quick.

**Test.** `SiteStandingTest.aSiteBehindACongestedLinkIsRetired`.
