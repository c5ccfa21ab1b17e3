# Ninety minutes under load and random faults

Area: tests and the lab.

**The question.** Nothing had run for over 40 minutes of real time. Do memory, disk, CPU and freshness stay level while the retention turns over eleven times?

**Method.** One run on f93a3e93 with `--retention` added, with all eleven nodes on four cores. This drew 52 faults, one at a time:

```sh
bin/skycube bench --seed 90211 --rate 15000 --queries 100 --seconds 5400 --retention 8m --audit 5280+120 \
  --site-heap-mb 768 --hub-heap-mb 1536 $(python3 -c "
import random
random.seed(90211); t = 120
while t < 5150:
    site, hub = random.choice(['s0', 's1', 's2']), random.choice(['east', 'west'])
    what = random.choice([site + ':' + kind for kind in 'kill pause cut reset squeeze=0.1 flood=0.05 hold'.split()]
                         + [hub + ':' + kind for kind in 'kill pause cut'.split()])
    n = random.randint(5, 45); print(f'--fault {what}@{t}+{n}'); t += n + random.randint(40, 120)")
```

Memory is the most that any node held. Disk is one node's, at the end of the period. Both are in MB. Freshness is the median of each second's worst, in seconds.

| minutes | cores, a site | cores, a hub | memory, site node | memory, hub | disk: log | roll-up | views' panes | hub | freshness |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 to 15 | 0.28 | 0.084 | 1067 | 440 | not read | not read | not read | 35 | 6.3 |
| 15 to 30 | 0.22 | 0.057 | 1108 | 464 | 139 | 118 | 230 | 43 | 6.3 |
| 30 to 45 | 0.21 | 0.052 | 1335 | 472 | 110 | 48 | 344 | 37 | 6.3 |
| 45 to 60 | 0.22 | 0.073 | 1114 | 474 | 140 | 118 | 460 | 46 | 6.3 |
| 60 to 75 | 0.22 | 0.053 | 1085 | 483 | 121 | 188 | 576 | 54 | 6.3 |
| 75 to 90 | 0.22 | 0.052 | 1077 | 482 | 129 | 258 | 691 | 61 | 6.3 |

CPU, memory, the log and freshness stayed level. Where no fault excused it, freshness was 6.1 s at p99 and 13.4 s at worst. No node logged an error.

**The disk as a whole did not level off.** The views' panes are kept for two hours whatever the retention, which is longer than the run. The roll-up's minutes go an hour at a time, and did so once.
A hub's folder rose and fell between 30 and 63 MB, with higher peaks late in the run.

## What went wrong

- **No rows were audited.** At its end the bench waited for finals that the retention had long deleted, and the last records expired meanwhile. We stopped it, and took the figures from its files with `report`.
  It now waits only for recent finals, but the run was not repeated.
- A first run was stopped after 38 minutes, because it had left the roll-up's retention at seven days. One of its site nodes had logged one error, and we deleted that log unread.
