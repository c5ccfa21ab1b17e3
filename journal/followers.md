# Followers that aggregate, against replay on takeover

Only the leader reports, so two thirds of a site's aggregation looks like waste. A follower could keep just the records,
and total the open windows when it is elected. But a batch must be covered within 15 s through the loss of a node, and
those seconds also have to hold the election, the new connections and the first frames.

Both designs are the same class: the loser is a cube that is told of no views until it leads, and then catches up and
repairs as any cube does. `bin/skycube views takeover --queries 400` stops at the worst moment, just before the
five-minute windows end, and loads the 364 open windows on four threads, at 200,000 records/s. One run, on a shared
machine, with the options in [aggregation.md](aggregation.md).

| | until all open windows are loaded | CPU-seconds for that | a follower's CPU per million records |
| --- | ---: | ---: | ---: |
| aggregating | 0.9 s | 3.2 | 0.51 |
| replaying | 14.7 s | 38.7 | none |

Replay would save a site 1.0 CPU-seconds per million records with 400 queries and 0.3 with 3. It spends the whole promise
on five-minute windows, and its cost grows with the window, which may be 24 hours. After a 30-minute outage and a change
of leader, it would scan all 360 million records before the first final. So followers aggregate.

A middle way was not built: followers aggregate only views with windows over a minute. From the figures above it would
take over in about 3 s and save much of the CPU, but it has the same trouble after an outage.

The winner had a hole. A node that has just restarted *is* the loser for the time that it was away,
and it may be elected next. So it now computes the slices that it missed in the background, newest first, without being
asked (`ViewPanes.makeUpForAbsence`).
