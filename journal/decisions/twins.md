# How 300 sites fit on one machine

Area: tests and the lab.

## The problem

Nobody could try a hub at 300 sites and 10,000 queries without fifteen machines, because light sites cost too much.

## The options

**Real uplinks over shared totals lost.** That is what a light site already is. In a profile of five of them under 10,000
queries, each uplink's thread took 0.16 cores, and only 31% of that was the cube. With a cube that cost nothing, 300 would
still take 33 cores. Sixty took 15 to 17 cores and 20 to 35 GB of old heap in all.

**Twins won.** A twin has a real `Uplink`, with its own TLS links, catalog, votes, chains, choice of hub and tail requests.
Only the making of frames and the sorting of tails are shared, through `ReportSource`. With 32 originals, 300 sites and
2,000 streams took 7 to 10 cores.

- A chain can be decoded only from its start, so a group begins its chains together. Twins therefore have their original's
  faults. A site that is cut off returns with its original's backlog.
- The original reports the views of all its twins, so the query mix is unchanged, queries about one site included.
- What a hub asks of a twin alone goes to the original a second later. Otherwise that ask would never be answered.
- Twins play their original's records, so the audit needs no special case.

## What went wrong on the way

- **Twins heeded their own estimate of the link.** A real site that must wait sends one newer frame, but a twin must send
  them all. At 300 sites, half of the batches were in a frame after 6.6 s. Now only the original's estimate limits frames:
  it is 2.6 to 3.4 s, of which a twin's own delay is at most 0.6 s. The lab's collector was retuned in the same step.
- **ZGC for the lab** was meant to end its pauses. With a quarter of the memory, sixty light sites fell silent for up to 43 s,
  and no pause showed it. ZGC with more memory was not tried. G1's pauses take 2% of the time at 60 sites and 6 to 13% at
  300, and count as the hubs' delay.
- **Twins that sent within 100 ms of their original cost the hub 16% too little.** Light sites' own frames were spread more
  widely, so the spread became 300 ms. That was chosen after the miss, and adds about 0.1 s to the measured freshness.

## Do twins flatter the hub?

The hubs were beba6a27's, on a quiet machine of 32 cores. The two kinds of run alternated, with seeds 41 to 43:

```
bin/skycube bench --light --project OLD --sites 60 --originals 60|15 --sizes 1,1,2,8 --hub-cores 6 \
    --queries 10000 --follow 1000 --followed-refresh 1 --seconds 120 --settle 40
```

| spread | cores of the busier hub, light sites alone | with 45 twins | difference |
| --- | --- | --- | --- |
| 100 ms | 3.18, 3.29, 3.18 | 2.88, 2.67, 2.60 | 16% less, by medians |
| 300 ms, as built | 3.24 | 2.80, 2.79 | 14% less |

The aim was 15%, and is barely met, on three runs where six were due. The gap is in the hub's main thread, its evaluations
and its compactions; decoding costs the same. Sixty light sites overload the lab's 20 cores, so their reports come late and
scattered: 90% of batches were in a frame after 1.8 to 3.7 s, and with twins after 1.5 s. That may explain the gap, but it was
not proved. **Add a sixth to a hub's CPU under twins.**

## Faults

These ran once each on four shared cores, so their timing says little.

| run | result |
| --- | --- |
| 30 sites, 600 queries, three sites cut off for 55 s and three flooded | no violation |
| 20 sites, all flooded for a minute, and a hub killed | no violation |
| the same flood for 50 s, with the calls counted | five tails were loaded, and served all 20 sites; no violation |
| 300 sites, 100 harsh queries, 30 sites cut off for a minute, then a hub killed | all final and none wrong, but up to 40 s stale |
| 1,000 sites, 20 queries | all final and none wrong, but up to 23 s stale |

No flood has run at 300 sites. [The manual](../../lab/README.md#twins) lists what twins leave out.
