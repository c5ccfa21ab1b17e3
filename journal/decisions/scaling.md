# How bytes grow, what a failover costs, and when the backlog will be done

Area: the link.

All figures are from `skycube trial`: virtual time, 200,000 records/s at each of two sites, one seed, no wrong answer. They
are the protocol's share alone, and say nothing of CPU. kB are for each site and minute, both ways, after the first minute.

## Queries

```
bin/skycube trial --queries bounded,3,40,400,4000
```

| queries | up | down | in all | freshness p99, max |
| --- | ---: | ---: | ---: | ---: |
| 3, with `live: bounded` | 125 | 6 | 131 | 5.6, 5.7 s |
| 3 | 295 | 5 | 300 | 5.6, 5.7 s |
| 40 | 308 | 12 | 320 | 5.6, 7.9 s |
| 400 | 345 | 19 | 364 | 6.3, 8.1 s |
| 4,000 | 532 | 45 | 577 | 6.2, 8.1 s |

One query is nearly all of it: the exact listing of 50,000 domains. The others watch a few customers, or rank, and many
share a view; each of the last 3,600 adds 60 bytes a minute. That is the lab's mix, which has no second listing of all
domains. Each such view would add some hundreds of kB, so count the large listings, not the queries. The runs last three
minutes, so no five-minute window ends in them; six minutes of 400 queries gave 368.

## Refresh

```
bin/skycube trial --queries 3,400 --refresh 1,5,10
```

| refresh | 3 queries | 400 queries | freshness p99 of 400 |
| --- | ---: | ---: | ---: |
| 1 s | 804 | 957 | 1.4 s |
| 5 s | 300 | 363 | 5.3 s |
| 10 s | 232 | 285 | 7.8 s |

Five times as many reports cost 2.7 times the bytes, since a count over one second is smaller and so cheaper. A refresh of
10 s is served every 7.5 s, to leave half of the promised 15 s for a failover, and so saves less than it might.

## Failover

The bytes are those of the whole run, less those of the same run without the fault.

```
bin/skycube trial --minutes 4 --case calm --case s0:reset@90+30 --case s0:kill@90+30 --case east:kill@90+10 --case east:kill@90+60
bin/skycube trial --queries 400 --case calm --case s0:reset@90+30 --case s0:kill@90+30 --case east:kill@90+10
```

| fault | kB, 3 queries | kB, 400 queries | worst freshness of 3 (5.9 s when calm) |
| --- | ---: | ---: | ---: |
| a site's connections are reset | 40 | 36 | 5.6 s |
| a site's leader dies | 186 | 200 | 5.6 s |
| a hub is down for 10 s, for each site | 248 | 371 | 8.6 s |
| a hub is down for 60 s, for each site | 566 | | 8.6 s |

- A reset keeps the chain, and so the dictionary. A new leader begins a new chain, and pays for the names again: under a
  minute's worth of bytes. Its election came between two reports here. At worst it adds its length, up to 3 s.
- A hub's restart is the dearest, and every site pays it, since the codec's state is not on the hub's disk. The figure
  includes the time for which sites send to both hubs.
- Not in these figures: a TLS handshake, and the 25 s for which a real site holds its seals after an election, which delays
  finals but not coverage.

## The time to final

`/v1/status` gives each site's backlog and the time until its windows are final. `--forecasts` sets both beside what then
happened. The first version took the site's own backlog, or a quarter of a minute's average bytes for each window owed, over the
link's rate. It was wrong both ways:

- After a cut of ten minutes it said 0 kB and 0 s, for 1,668 kB and 9 s. A site knows only of the windows that it has loaded,
  and a minute's average is nothing after an outage.
- After a flood it said 3,203 kB when nothing was left, since the flood had raised the average.

`Backlog` now prices each unsent window at what that view's past windows have cost, divides by the rate at which
backfill has lately come, and takes the pace of the windows instead if that is slower, as it is when the cube is the limit.

```
bin/skycube trial --sites 1 --mbit 2 --case 's0:flood@0+180 s0:cut@30+150' --forecasts
bin/skycube trial --sites 1 --mbit 2 --minutes 31 --queries 40 --case s0:cut@60+1800 --forecasts
```

| case | after the return | backlog, kB | really | time, s | really |
| --- | ---: | ---: | ---: | ---: | ---: |
| a flood during a cut, on 2 Mbit/s | 1 s | 9 | 37,008 | 4 | 172 |
| | 19 s | 34,161 | 34,118 | 231 | 154 |
| | 73 s | 24,953 | 24,812 | 110 | 100 |
| | 145 s | 6,867 | 6,819 | 31 | 28 |
| a cut of 30 minutes, on 2 Mbit/s | 3 s | 1,385 | 1,036 | 8 | 10 |
| | 7 s | 290 | 181 | 14 | 6 |
| | 11 s | 7 | 6 | 5 | 2 |

In these runs the allowance for the last rounds of asks was 4 s, and is now 3 s; and the rate was a share of the site's own
estimate. That swings after a change, and once foretold 1,331 s for 109 s, so the hub now goes by what it has seen.
`TrialTest` holds the present version to a factor of two in a small flood during a cut.
In the table the forecast is within a factor of two while
more than ten seconds are left, and some seconds long after that. It has two blind spots. It knows nothing until the site
has loaded a first past window, as the first row shows. And it takes a view's unsent windows to be like those that came,
so it is too hopeful about an outage that had a flood only in its older part.
