# Two wrong clocks deleted a hub's finals

Area: expiry and clocks.

**How it showed.** For 20 s a hub and one site leader were both 40 days ahead, as under one bad time server. The site's other
clocks, and so its seal, were right. The hub deleted its finals, and one whose records had expired was 410 for good. The
independent check of the open leads found it.

**Cause.** One leader's clock bore the hub's out, and the hub deleted by that time.

**Fix.** Nothing expires by a later time than `ClusterTime.sealed`: the median of the seals of the sites in reach, and no later
than a second clock says. A seal takes two of a site's three clocks. That time is stored, so what has expired stays 410 through
a restart, and it stands still while no site speaks. One-time questions whose hub died are cleared away by it too; a hub whose
clock was ahead used to delete the other's running ones. Windows that lie over 70 minutes beyond it are opened 256 at a time.

**Cost.** Finals expire a few seconds later, and not at all while most sites in reach seal nothing. The store has one more key.

**Tests.** `WrongClocksTest.aHubAndALeaderThatShareAWrongClockExpireNothing` and
`aHubOnAWrongClockLeavesTheOtherHubsOneTimeQuestionAlone`.

**Tried first.** The newest seal of any site, kept in memory. After a restart it would have turned each expired window into an
empty answer until a site spoke.
