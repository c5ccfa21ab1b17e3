# What came before, and why this design

Area: design.

## The problem

A site logs 200,000 requests a second: 6 GB a minute at 500 bytes a line, and still about 250 MB when cut to six
fields and compressed. The worst link that we promise to survive carries 15 MB a minute. So raw records cannot cross,
and the question is only what crosses in their place, and what an operator is told when even that does not fit.

## What others do

This is from their papers and documentation. Only Flink was run here (`skycube bench`).

| system | what we took | why it is not enough |
| --- | --- | --- |
| JetStream (Rabkin et al., NSDI 2014) | cubes at the source; an ordered list of degradations; top-k in rounds | an answer does not say how wrong it may be, what it covers or whether it is final; nothing is replicated |
| AWStream (Zhang et al., SIGCOMM 2018) | choose the level from the measured delivery rate; probe with useful data | no bounds |
| TPUT (Cao and Wang, PODC 2004) | a threshold, then asks by name, proves a top-k without the tail | one shot, sums only, and every node must answer |
| Monarch and other push-down systems | aggregate where the data is; share slices among queries | no way to degrade |
| Flink with pre-aggregation at each site | exact, mergeable partials | ships every touched group of every query, every few seconds, under its name; when the link shrinks it queues |
| sampling, count-min, HyperLogLog, t-digest | small and mergeable | their bounds are only probable, and what was sent is of no use to an exact answer later |

## What we chose

1. **The site's log is the only truth.** Everything at a hub but the catalog can be had again from the sites, so a hub
   needs no consensus and may be wiped.
2. **A site withholds; it never approximates.** What it sends is exact, and comes with a cap on what it did not send.
   Bounds then follow by arithmetic, and backfill sends only the rest.
3. **The hub asks for what decides an answer.** Most bytes of a top-100 or a percentile decide nothing.
4. **The cube is the queue.** A frame is built when the link can take it, so a slow link costs precision, not freshness.

The price is a stateful protocol: a cap is true only beside the cells that went before it. [facts.md](facts.md) is about
keeping that state small enough to reason about, and the simulator is there because we did not trust ourselves to.
