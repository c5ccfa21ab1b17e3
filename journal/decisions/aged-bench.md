# A bench on a cluster that is days old

Area: tests and the lab.

No run had lasted over 40 minutes, so every figure was of a cluster that had never rolled up or expired anything.

## How to get the past

| | what it costs | why not |
| --- | --- | --- |
| real nodes on a clock that the lab sets | a way to set a node's clock | a leader seals at most ten times a second, so two minutes give 1,200 seals where three days have 51,840 |
| files written by the lab | a second copy of every format | it would show nothing about the product |
| the product's state machines and stores, told a virtual time | wiring, in `skycube.lab.history` | chosen |

The first two were not built. A site's past ends as a checkpoint with an empty Raft log, from which nodes can already start.

The first version gave each endpoint a turn for each slice, and had not finished three days of light traffic after 70 s. The largest
part of its profile was the upkeep of the roll-up, which walked all its files at each seal. With one turn in 30 s, and after the change that made a seal cost the
same at any age, it took 47 s. At 200,000 records/s it took 147 s, on a busy machine and under a profiler.

## Roll-up and expiry at the full rate

A short retention would put both to work on the run's own records. But it would also delete the day of segments and seals that is
the point of the run, and the records that the audit reads afterwards. So the past has two spans at the full rate instead, a
whole and half a retention before the run. When the run can start is not known until most of the past is made. So the second span
is placed late, by the time that the first took, and the retention is then set to what lines both up.

[docs/lab.md](../../lab/README.md#an-old-cluster) lists what is lighter than in a real old cluster.

## What the aged bench does, and where it is lighter than a real past

Every 5 s of the past has a seal, a record and a pane, so there are as many seals, panes, roll-up files and finals as in a real
cluster of that age. Two spans, each as long as the run, have the full rate. One lies a whole retention back and expires during
the run. The other lies half a retention back and joins the roll-up during it. To line them up, the retention is a few minutes over
24 hours, or over half the age if that is less. The output states it, and for how many seconds of the run that work had the full rate. If the
nodes start later than planned, that is less than the run. It is a violation if sampled finals of the past are missing, or if the first minutes of those
spans have not expired and joined the roll-up.

What is lighter than in a cluster that has really run for that long:

- Outside those spans a site gets 12 records a minute, so files are tiny. A node has about 170 segments where the full rate makes
  thousands, a hub's store has 18 MB, and the daily scrubs have little to read.
- The processes are new. They have no old heap, and the chains of frames begin anew.
- The past has no faults, named producers, one-time questions or deleted queries.
- A site's three nodes share their old files as hard links, so only the last to delete one frees its blocks.
