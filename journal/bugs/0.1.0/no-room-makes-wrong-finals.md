# A leader that was short of heap and disk gave wrong finals

Area: the hub.

**How it showed.** A flooded site had disks of 260 MB. Its leader ran out of room, and from then on all views lacked 6,046
records. One final was 9,996 for 16,042, at both hubs. The records were intact. The independent check of floods found it, once.

**Cause.** The leader's log has the stack trace. A `POST /v1/sql` at the site had the cube total the batches that were waiting, and a table
found no room to grow. The request got 500, the node went on, and the rest of those batches was never totalled. A cut could do the same.

**Fix.** The live totals have their share of the heap and keep to it, so their tables are never refused room (`SlabPlacement`). If work on them
fails all the same, the node stops, and totals its records anew when it starts.

**The other places** that can be refused room were checked too. A load, a pane or a roll-up is thrown away whole, and made again. The uplink
ends its chain. A hub drops the chain of a frame that it cannot decode, and otherwise stops before it has stored anything of that turn.

**Cost.** None was measured. On a full disk the live totals may take their quarter of a heap that is already half full.

**Tests.** `NoRoomTest` runs one history of a cube once for each table that grows, and refuses that one. On the code that gave the wrong finals it
gets wrong totals. `NoRoomAnywhereTest` refuses some 25 places of the sites and hubs in the simulator, and holds the answers against the records.

**What failed.** The first fix only stopped the node, and blamed the cut. It kept the answers right, but a flood could then stop one leader after another.
