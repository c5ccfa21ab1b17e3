# What a site keeps while another site or a hub is away

Area: tests and the lab.

**The problem.** Each hub told all sites one time, the start of its oldest window that was not final, and they kept every record
from there on. So one missing site filled the disks of all the others. `MissingSiteTest` shows it on real nodes: with a
retention of 10 s, the old code still served the records after 130 s.

**What is needed.** A hub's own totals are not enough. For a top list it has only the large groups, and the returning site can
make any other a candidate. An exact percentile needs the values in a bucket that is not known yet. And a hub may lose its disk.

## Options

The disk figures are for one minute of the lab's traffic at one site, from a one-off run of the real cube over the tape of
`skycube views`. The link figures are from [top-k.md](top-k.md).

| | at 200,000 records/s | at 2,000 | wide-area bytes |
| --- | ---: | ---: | --- |
| keep the records, as before | 243 MB | 3.3 MB | none |
| **retain totals:** 3 queries | 1.8 MB | 0.42 MB | none |
| 400 queries, of which 220 distinct demands concern this site | 3.6 MB | 0.79 MB | none |
| 3 queries, and one by domain and path | 87 MB | 1.7 MB | none |
| send all groups to both hubs | | | 1,546 kB a minute instead of 16 for a top list of domains, and 13,357 instead of 11 for one of paths |

Sending everything would cost every healthy site 100 to 1,200 times the bytes, and would still not give exact percentiles.
Keeping the ordinary 5 s panes would take about 1 byte a record (12 MB a minute) and 17,280 files a day, and each of them would
have to be synced in normal running. A retained file is made only when needed, by the minute where the windows allow it.

The price is a second pass over the records at the leader, while the absence outlasts the retention: 4.5 CPU-seconds a minute
for 3 queries and 13.5 for 400, at 200,000 records/s on a busy machine. A site whose retention is shorter than its longest
window and twelve minutes pays some of that in normal running. The link carries one more byte in each `Outlook`.

## Decisions

- **The hub names a time for each site,** over the queries that count that site. We did not name one for each view: that would
  cross the link and change with every query. So a site that retains anything retains all its views.
- **Only a site that knows all queries may replace records.** Our first design forgot that a cut-off site misses new queries,
  whose windows it owes all the same. An acknowledged query is at both hubs, or at one hub and a site. So a hub vouches for its
  catalog while it hears the other hub, or else all sites. Only the leader makes files, and only on that word. A follower that
  is replaying its log may have an old catalog, so it only copies.
- **A hub that stays away is owed totals until the finals expire.** It could copy finals from the other hub, so the sites could
  keep nothing. But then one disk would hold the only copy, and its loss would lose answers that are promised for 30 days.
  Thirty-one days of the headline queries' totals are 81 GB, less than six hours of records. Windows older than the finals'
  retention would not be served anyway, so that is the bound. It is measured from the other hub's progress, not by a clock.
- **A missing site has no such bound,** because the contract lets only an operator write it off.

## What still grows during an absence

At each site node: the totals above, a file a minute, and a seal every 5 s (24 bytes of memory each). When the disks are full, the
site answers 507. At each hub: the windows that are not final, as before. A site that is itself cut off keeps its records, and so
do all sites while a hub and a site are both away.

One gap remains: totals are retained even if they are larger than the records. The roll-up is
[held as well](../bugs/0.1.0/minutes-expire-under-since.md).

## A wrong guess

The first run of `LongAbsenceTest` left windows open for good, and we suspected the hub's asks. The fault was the simulator's: it
held no election when a leader was killed and started between two of its ticks. We mended that, and left the test as it was.
