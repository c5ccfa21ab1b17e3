# What a hub missed, it gets from the other hub

Area: the hub.

## The problem

A client that changes hub passes `after`, and is owed an answer within 15 s once the links have room. After a hub's restart
in a flood it was refused for 86 s (`lab/check/run deluge --seed 2`), and for 80 s with seed 9.

We had suspected the tails, and taken the flood for a few megabytes. A log of every frame, evaluation and refusal said:

- **No board was full,** and no sheet had a tail.
- **The hub lacked 4,000 groups of each site,** the frames of the six seconds that it had been down. The client had seen
  them listed, so they must stay listed.
- **A site cannot tell which those were.** Its new chain starts the window over in another order, so the hub had to wait
  until it had everything: 78,000 names of 150 random bytes, or 12 MB a site. A squeezed link carries that in 48 s, and
  had two other windows to serve first.
- **The links' return helped little.** With 2.5 MB/s to be had, a site rated its link at 18 to 530 kB/s for the next 55 s,
  since acknowledgements did not yet say how long a frame had waited at the hub. Even at the full pace, 12 MB would have taken 18 s.

## The options

| | why not |
| --- | --- |
| pass the read on to the other hub | the next read without `after` would regress at this one |
| keep decoded frames for a hub that is away | no help after a partition, or to a hub that lost its disk |
| send only the rows that the missed frames touched | needs a stamp on every row, and upper bounds are not by row |
| **copy the sheet** | built: 1 to 4 MB a site in these runs, over a link that is not the thin one |

## What was built

When a reader is refused for frames that will never come, `SheetCopier` asks the other hub for those sites' sheets. Nothing
is copied unless a reader waits. A copy says how many records it is about, and a window's records only grow, so that one
number orders the two sheets:

- **fewer** than this hub's: its lower bounds hold here, and become inherited, like those of an old chain;
- **as many:** they are the same records, so its upper bounds and splits hold too;
- **more:** it waits until this hub has come as far.

The sheet then names the other's frames among its sources, and the revision is followed by the old rule. Only if the other
hub is silent for 2.5 s are the sites asked for everything. That used to be the first resort, also for a hub that was a
single frame behind, and it pulled a whole flood across for a top 100.

Two things nearly went wrong. A report that moved the position without adding a record used to void the upper bounds, so a
hub that learned them just afterwards would have known more than its sources say; now only new records void them. And a copy
can make a sheet exact while half of its tail is on disk, which the final answer must then leave out.

## What is left

No sheet is copied while the hubs are apart. The reader then waits for the sites, as before.
So does one who has seen the *final* answer of a flood, until this hub has made or copied it.
