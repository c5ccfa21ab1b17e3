# A node's first minute is late (open)

**How it shows.** Under 400 queries on few cores, answers are more than 15 s late in the first minute of traffic. The independent
benchmark found it. They now name the late sites as missing.

**Cause.** We ran two sites of 50,000 records a second, both hubs and the load on four cores, and read each thread's CPU and its wait for
a core every 2 s. Before the traffic the cores were a quarter busy. From its first second to its last they were full. The sites took 27
CPU-seconds for a million records, where warm ones take 3 to 6, and the JVMs' compilers had a third of all CPU.

| seconds | |
| --- | --- |
| 0 to 5 | Batches are saved, and wait to be totalled. The cube's one thread has under a tenth of a core. |
| 5 to 20 | A leader's link loop builds its first frame. That takes one CPU-second, and 9 to 11 s, since it waits for a core nine tenths of the time. |
| 20 to 37 | The frame, 110 kB, waits for the hub's loop, which is as starved. The site takes that for a link of 6 kB/s. The cube's queue reaches 67 MB. |
| 37 to 60 | The first frame shows, with a cut of second 6. The next two are some 25 to 30 s behind the log. |

So no step waits for a timer or a reply. Each is one thread among some fifty that want a core, and receipts go on meanwhile.

**Tried, and not kept.** The loops, the cube's threads and the hub's workers were given a nice value of -10. Freshness at p99 fell from
52 to 13.6 s, and its worst from 62 to 21 s. But receipts at p99 rose from 2.9 to 16 s, which is longer than a producer waits, and it takes
a privilege. The CPU is short either way. That is one run of each.

**Left to try.** Less work in the first minute: code that was compiled before the start, or a rehearsal while the node is idle.

**Test.** `BusyCubeTest.aCutIsUnderFifteenSecondsBehindTheLog`, expected to fail, shows the first step.
