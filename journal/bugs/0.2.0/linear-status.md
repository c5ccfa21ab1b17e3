# An idle hub froze on its own status

Area: floods and overload.

**How it showed.** With 300 absent sites and 400 queries, an idle hub stood still for 5 s, again and again. Its thread reads the status every 2 s.

**Cause.** For each site, the status asked of each absent site whether some query's oldest window has both: sites x absent sites x queries. What each
site owes, and whether it is retired, took another sweep over all windows for each site.

| option | verdict |
| --- | --- |
| Read the status less often, or on another thread | The work is the same, and only the hub's thread may read that state |
| Keep counters for each site up to date | Windows are opened and closed in a dozen places, and each would have to keep them right |
| **Group by the set of sites** | Chosen. Nearly all queries wait for the same sites, so there are few distinct sets. Each is a `BitSet`, made when a plan or its asks change |

`SiteStatusTest` counts allocated bytes, which a busy machine does not change. Four times the sites and queries took 13.7 times as many before, and must now take under 6 times.
`keeps_for` alone made the reply quadratic, so it names 64 sites at most.

**Still sites x queries:** `bytes_per_minute` in `GET /v1/queries` and in `/metrics`, whose output is that large, and the asks that each open window keeps for each absent site.

## Windows owed

A healthy site has sealed a window some 2 to 7 s after its end, so under windows of 5 s one was nearly always owed, and the alert on 20 minutes of that fired. A site in reach now
owes a window 30 s plus its lateness after the end, which is when it is promised to be final. Going by the site's own seal needs no lateness at the hub, but a site whose seal is stuck would
then owe nothing. Raising the alert's threshold fails too, since the number grows with the queries. A retiring site's open windows no longer count either: `retired` says when it may stop.
