# What a follower does about totals

Area: a site's cube.

Only the leader reports, so two thirds of a site's aggregation looks like waste. But a batch must be covered within 15 s
through the loss of a node, and those seconds also have to hold the election, the new connections and the first frames.
Three designs were built. The third is the present one.

## Aggregating, against replay on takeover

A follower could keep just the records, and total the open windows when it is elected. That is a cube that is told of no
views until it leads, and then catches up and repairs as any cube does. `bin/skycube views takeover --queries 400` stops at
the worst moment, just before the five-minute windows end, and loads the 364 open windows on four threads, at 200,000
records/s. One run, on a shared machine, with the options in [aggregation.md](aggregation.md).

| | until all open windows are loaded | CPU-seconds for that | a follower's CPU per million records |
| --- | ---: | ---: | ---: |
| aggregating | 0.9 s | 3.2 | 0.51 |
| replaying | 14.7 s | 38.7 | none |

Replay spends the whole promise on five-minute windows, and its cost grows with the window, which may be 24 hours. After a
30-minute outage and a change of leader, it would scan all 360 million records before the first final. Replaying only the
views with short windows has the same trouble after an outage. So at first followers aggregated.

## Copying the leader's panes

What replay lacks is the *sealed* slices, and a sealed slice's pane is the same whoever computes it. So a follower now
totals nothing, and copies each pane file as the leader finishes it. On takeover it replays only the open slices, 2 to 7 s of
records, whatever the windows and however long the outage. A node that was away copies what it missed in the same way.

The rules keep that replay short, and each falls back on what followers did before:

- A follower rests only while at most three slices are open. When seals are held, as after a node's loss, it totals.
- It stops resting as soon as it knows no leader, which is before the election ends.
- A pane that has not come two seals later is computed. A copy has the checksums of any pane, and is dropped if they fail.

One site, the referee's 400 queries, 300 ms to the hubs. The two sides of a row ran at once, one run each, on ten cores of a
busy machine. The leader was killed just before a seal, when the most is open.

| freshness at worst, s; then CPU-s per million | copying | aggregating |
| --- | ---: | ---: |
| leader killed | 9.4; 8.8 | 9.9; 11.0 |
| killed in a flood, on starved cores | under 15 at the kill; 8.1 | 17.3 at the kill; 10.3 |

In the second row both also missed the 15 s at their cold start, with 17.5 and 15.3 s. These ran without a partner:

| copying | freshness at worst, s | |
| --- | ---: | --- |
| killed in a flood, with cores to spare | 11.3 | |
| killed 8 s before the end of an outage of 3 minutes | 8.9 | final 29 s after the return |
| killed at a million records a second, with 3 queries | 7.3 | |

An outage of 30 minutes was not run again except on the simulator's clock, whose followers rest as real ones do.

The worry was that a follower's JVM has never run the aggregation, and would be slow at it just when that matters. It does
not show: the catch-up runs beside the new leader's handshakes.

The price is the panes' bytes on the site's own network, and a follower's disk holds the leader's panes, which are in more
pieces than its own would be. A wrong total in the leader's memory now reaches all three nodes' panes; it would have reached
the hubs anyway.

## The details in release 0.4

**Pane files.** `views-START-5000-…` holds 5 s and is kept for 2 hours. For windows over 5 minutes, `views-START-60000-…` holds a minute and is kept for 26 hours, and `views-START-3600000-…` holds an hour and is kept for 50.

**When followers work.** The leader totals the records, and the followers copy its result every 5 s. They total the records themselves while
there is no leader, or while more than three slices are open. So with a `lateness` of over 5 s, or during a silent
producer's hold, they work as hard as the leader.

With 1,000 queries or more, each follower [rehearses a takeover](failover.md) for 12 s, soon after its start and
whenever the queries have doubled. That takes it a core or two and sends nothing. It waits while the machine is over 70% busy.
