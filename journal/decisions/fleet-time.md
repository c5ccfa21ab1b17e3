# A site that is behind seals by the fleet's time

Area: the fleet.

**The problem.** With all three clocks of one site two minutes behind, every final took 125 s in place of 5 s, and nothing said why.

**The decision.** A hub tells its time every 5 s to a site whose leader's clock or seal looks wrong. The request goes through the site's log, so all three nodes hear it: each parses records and credits leases by its own time.
For 20 s a node then takes the later of that time and the site's own. The reply has the site's own time, from which the hub warns.

**Why nothing is sealed early.** A told time had come before it was sent, and a node carries it on by elapsed time, so any delay errs towards the past. A hub tells its own machine's time, and only if half of the sites' leaders,
one of them at another site, and the other hub or a second site agree. Both hubs together move no site.

**What failed.** Agreement allows 5 s, and more on a slow link. In seed 87 with operators, a hub that was 3 s ahead told its time to a site whose seal was held, and the site sealed early.
The time that is told is now the earlier of the hub's and the median of the agreeing leaders', as last heard.

| option | why not |
| --- | --- |
| Both hubs agree, and nothing else | They may share a time server, and would then have the whole fleet seal early |
| The hub's best guess of the time | In a small fleet it can rest on the one wrong leader |
| An offset, kept in the log | When the clocks are put right, the site would be ahead by as much |
| Telling every site all the time | It costs bytes on every link for a rare fault |
| Also holding back a site that is ahead | A slow link would look the same, and hold the seal. Such a site delays no final |

**What remains.** A site with a lateness of over 10 s, or whose seal is held, is told the time for as long: about 100 bytes and one entry of its log for each hub in 5 s.

**Tests.** `WrongSiteClocksTest`.

## The details in release 0.4

**Wrong clocks.** If a hub's clock and the sites disagree, it goes by the
sites, but one site among several cannot outvote a silent site or two hubs that agree. A hub expires answers only by a
time that most sites in reach have sealed. If it goes by a single site, it expires nothing beyond its own clock, and
opens at most 256 windows of a query ahead of it.

If two or three of a site's clocks are more than 10 s off, the status warns of it and `SkycubeSiteClockWrong` fires. A site that is behind then seals by a hub's time, as long as
half of the sites and the other hub or a second site agree with that. A leased producer that is behind too still delays finals by as much. A site that is ahead delays nothing, but books punctual records as late.
