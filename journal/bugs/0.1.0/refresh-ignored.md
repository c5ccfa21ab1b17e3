# A sliding query was refreshed every 5 s, whatever it asked for

Area: floods and overload.

**How it showed.** A top 10 over five minutes that slides by 5 s, with `refresh: 1s`, at an idle site: 6 revisions in 30 s, marked `time`. The
independent check of the promises found it.

**Cause.** To spare a flooded leader, a view was slowed once its open windows withheld 200,000 groups together. Sixty windows of 5,000 domains are
that many, and take no time to speak of.

**Fix.** A view is slowed by what its refreshes really take: to a quarter of the uplink's time, and to 5 s at most. One slow refresh does not count.

**Cost.** None known.

**Tests.** `ChannelTest.aViewThatWithholdsManyGroupsKeepsItsRefresh…`. `CadenceTest.aViewWhoseRefreshesTakeLong…` replaces a test that went by the groups.
