# A confirmed `apply site` was undone by an earlier one

Area: the hub.

**Found** by an independent test of the operator's procedures, after a lead from one of the hubs.

**How it showed.** Routes died during the vote on an earlier `until`, so the command was 503. The operator applied the former `until`, with exit code 0. When the routes returned, the first edit was decided, and the site retired for good.

**Cause.** A command that asked for the values in force was confirmed at once, whatever was being voted on.

**Fix.** It is confirmed only once no open proposal contradicts it. That alone was honest but of little use: the first edit was still decided, and its time could pass before the operator asked again.
So the command also takes the earlier proposal's place, if the other hub is in reach. The earlier one is then decided only if a site had already accepted it.

**Test.** `SiteStandingTest.theTimesInForceAreNotConfirmedWhileAVoteOnOthersIsOpen`.
