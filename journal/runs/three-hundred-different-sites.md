# 300 sites without twins, on many machines

Area: tests and the lab.

## The question

How do two hubs of 8 cores and 14 GB of heap do when every site is different? One machine of 32 cores cannot say. 300 light sites take 50 cores or more,
so its large fleets are mostly [twins](../decisions/twins.md), which share their frames, their reactions and their flood's keys. With twins, [200 sites hold after the first minute, and 300 do not](../decisions/hub-under-load.md).

The runs are to have 10,000 queries, of which 1,000 are followed at both hubs with a refresh of 1 s:

- 300 calm sites;
- the same, all flooded for two minutes, with a hub killed in the flood;
- the same with 30 sites away, and ten changes of queries a second;
- the same under the harsh mix.

If the first breaks the 15 s, the first and third are run with 150 or 200 sites, for the sizing table.

## The answer

**300 sites do not hold, and fail harder than with twins:** both hubs stop answering in turn, and had not recovered three minutes after the traffic.
**150 calm sites hold once the first 25 s are over,** with little to spare. No size met the 15 s from the first second. No audit found a wrong answer, but at 300 sites next to nothing could be audited.

## The runs

All are of 8e91902e. Each hub and the readers had a machine of 8 cores, and light sites shared further such machines. **The machines were virtual and unequal:** the same sites took up to 1.6 times the CPU on one as on another,
and hosts withheld up to 45% of a machine's time. Their network took about 0.1 cores at a hub. Most machines had their memory touched once beforehand, since a first touch was slow. Each row is **one run**.

```
sizes=$(yes 200,20,1000,200,1,20,200 | head -n $(( (SITES + 6) / 7 )) | paste -sd,)
bin/skycube topology --out topology.yaml --hubs HUB HUB --sites HOST...
echo "--topology topology.yaml --start start.txt --light --sizes $sizes --queries 10000 --follow 1000 --followed-refresh 1
    --hub-heap-mb 14000 --seconds 180 --settle 60 --audit-seconds 45 --seed SEED" >arguments
bin/skycube share @arguments --host HOST --data data --out results
bin/skycube report @arguments --out gathered
```

[The lab](../../lab/README.md#many-machines) has the steps. The long `--sizes` give each site its own draw of batches. Sites with batches of one size still draw from the same 64, so they weigh the domains alike.

| run | sites, and their machines | seed | further arguments |
| --- | --- | ---: | --- |
| 1 | 300 on 15 | 8301 | |
| 2, 3 | 150 on 7, then on 12 | 8305 | |
| 4 | 100 on 7 | 8306 | |
| 5 | 150 on 8 | 8303 | `--churn 10 --fault s0,...,s29:cut@30+90` |
| 6 | 100 on 10 | 8307 | `--churn 10 --fault s0,...,s9:cut@30+90` |
| 7 | 300 on 15 | 8302 | `--audit 120+60 --fault sites:flood=0.06@10+120 --fault west:kill@70+5` |
| 8 | 300 on 15 | 8304 | `--mix harsh`, with `--seconds 120 --settle 45` |

Times are seconds from a receipt to an answer of a followed query. A batch that no answer covered counts as covered when the recording ended, so the figures of 300 sites are lower limits.

| run | | p50; p99; worst | after the first minute: p99; worst | cores of a hub | kB a site-minute | audited: finals; open answers |
| --- | --- | --- | --- | ---: | ---: | --- |
| 1 | 300 calm | **33; 180; 243** | 185; 209 | 6.0 | 694 | none; 10 |
| 2 | 150 calm, with the load short of cores | 3.3; 14.8; **44** | 9.4; **23** | 5.3 | 1,171 | 64; 9 |
| 3 | 150 calm | 2.6; 10.4; **24.5** | 6.5; 13.3 | 5.2 | 1,013 | 45; 11 |
| 4 | 100 calm | 2.0; 8.3; **25.4** | 3.5; 7.3 | 4.1 | 993 | 77; 20 |
| 5 | 150, with 30 away and changes | 9.6; **36; 214** | 37; 82 | 4.3 | 1,244 | 42; 18 |
| 6 | 100, with 10 away and changes | 2.7; 10.0; **20** | 9.6; **19** | 4.5 | 1,439 | 50; 42 |
| 7 | 300 flooded, and a hub killed | **139; 263; 282** | 216; 223 | 4.4 | 441 | none |
| 8 | 300 under the harsh mix | **129; 196; 199** | 139; 139 | 5.5 | 851 | none; 34 |

The followers saw no regress and no changed final in any run, and no hub ended by itself. Registering the queries took 36 to 51 s at 100 and 150 sites, 104 and 109 s at 300, and 152 s under the harsh mix.

## What gave way

**Run 1: first the hub's thread, then its collector.** The median batch was 18 s late in the first minute, and frames waited 6.7 s at a hub over the run. The main thread was never idle: it computed for 58% of the time, and waited 21% each for a core and for its workers.
By thread, east's cores went to `answers` 1.9, the collector 1.4, decoding 1.0 and the main thread 0.6.

- Each hub had two full collections of about 3 s, the first at second 99. **Only 5 to 6 GB were alive after them.** Before west's first, marking took 9 s while old garbage filled the heap.
- Each such turn took over 6 s, so the hub took itself for paused. It then answered 503 for most of a minute or more while it caught up, and for a time both did.
- After the traffic, east's turns still took 5 to 8 s with no full collection, and it began to catch up seven more times. 7,930 reads of followed windows found no final in time. The audit of finals ended on a 503.
- The load's machines were mostly 35 to 80% busy. One was full, since its host withheld 40%. So some of the delay is the lab's, but not the hubs' pauses.

**Runs 2 and 3.** A light site with its own draw takes 0.27 cores when the hubs keep up, so 21 were too many for a machine. One was 95% busy, and had the latest sites. Without its sites, run 2's worst was 30 s.
Run 3 repeats the seed with that fault of the lab removed: its load's machines were at most 76% busy. It broke the 15 s only for batches of the first 25 s. The main threads were idle for 1 and 6% of the time.

**Run 4** broke the 15 s at its start too, mostly for the sites of that slowest machine, which was 86% busy then. Without them the worst was 16.9 s. One unfollowed query was 18 s stale after the first minute. The main threads were idle for 15% of the time.

**Run 5: the main thread.** It computed for up to 76% of the time and was never idle, while almost four cores were unused. Answers were 9 s late at the median, and the last window of the outage was final 110 s after the return.
Of 800 queries that were added and deleted, 314 had a request fail. The one example whose replies were kept had 503, for want of a quorum's confirmation. Two things were not the hubs': west's host withheld 20 to 39% of its time for the first 90 s,
and 19 of the absent sites shared one machine, which was full for a minute after their return. East was as late as west.

**Run 6** is the cleaner test of changes: the absent sites were on ten machines, none was over 75% busy, and the hubs' hosts withheld little. The main threads computed for 77 and 79% of the time and were idle for 1% at most, against 65% and 15% in run 4.
The 15 s were broken at the start and after the sites' return. The outage's windows were final 48 s after it. Four deletions failed, with replies that were not kept.

**Run 7 says little about the hubs after second 90.** From then until it was stopped, every machine of the load was full. By [an earlier profile](../decisions/restart-in-a-flood.md), the likely cause is that light sites make a flood's records again for new chains.
Before that it went as run 1 did, and west first took itself for paused at second 51. **West was healthy 40.5 s after its restart, but for only some 5 s.** East had a full collection at second 91. From second 122 both answered 503 at nearly every look,
for five minutes. The audit was still waiting for finals when we stopped it. The flood was 0.7 million keys a site-minute, as in earlier runs with light sites, and not the 2 million of real ones.

**Run 8: the heap.** Each hub had eight full collections in about three minutes, and what was alive grew from under 7 to nearly 12 GB. East answered 503 from second 32 and west from second 57, each with one healthy spell afterwards.
5,626 reads found no final in time, and the audit of finals ended on a 503. The load's machines were 80 to 95% busy from the second minute on, and full after the traffic, so the waits are partly the lab's.

## What went wrong in the lab

- Run 5 was set up twice in vain. The first had the machine that had been short of time in run 1, and was ended before its traffic. The second was given a start that had passed 3 s before, and was ended unread. `share` now refuses that.
- Registering takes so unequal a time that a start cannot be chosen ahead, so `--start` now takes a file. On three crowded cores it took five minutes, and one PUT failed for 60 s on end.
- One failed change of `--churn` used to end the audit, and `--audit` did not narrow the records that a light audit makes again.

## Next

1. An overloaded hub should only be late. A turn of over 5 s makes it catch up with every site, which adds work, and both hubs do so at once.
2. Begin marking sooner, or promote less: the heap was full with under half of it alive.
3. Profile the main thread under ten changes a second.
4. A flood with a restart needs cheaper light sites, or about twice the machines. Try it at 100 sites first.
