# A site that goes back to an old log

Area: the hub.

## The problem

[The checks](../runs/operator-checks.md) restored a whole site while the only hub that had heard more, east, was down. West saw nothing
wrong, and 6 windows got different finals, with 3,800 records at east and 0 at west in one. Nothing named them. Three smaller
faults were known too: a site left an open answer for 5 s without the mark, an older final could follow an answer that had counted
the new log, and lost records that were dated ahead left their windows unmarked.

## What the other hub had heard

The hubs exchanged that once a session, and kept it in memory. Now a hub sends a site's history when it changes, and otherwise the new
position in the turn that stores a frame, unless the frame came through the other hub. The receiver stores it, and keeps it if the
sender later loses its disk. With three simulated sites and one small query, that was 360 messages and 2,499 of the 20,177 bytes
between the hubs in ten minutes: 7 bytes a frame, whatever the frame's size.

The relayed frames have the position already. But a hub that does not follow their chain cannot tell which history it belongs to, and
a wrong guess would refuse a healthy site.

## Evidence when west was away too

| evidence | verdict |
| --- | --- |
| The hint in `/dev/shm` is ahead of the disk | Already used: such a node does not serve. A reboot or a new machine removes it. |
| A producer's sequence number jumps | Producers may leave gaps, and need not be named or running. |
| Producers send their last receipt's position | Only ours would, and the site may seal before any of them returns. Not built. |
| The site was down for long | So it is after a power cut. |
| Wait for the other hub after every start without hints | After a power cut, finals would need both hubs. |
| **The folders are copies** | Chosen. No copying program can preserve a file's change time, and a power cut does not alter it. |

A node notes the change time of an empty file once it has caught up. A leader that finds two or three nodes on copies says so in
its epoch. A hub then holds that site's later finals until the other hub's history has that epoch. One copy is not enough, since every
record is on two disks. An inode number would miss `cp` over the old files. The price is that a site which was moved whole, or whose
files got a new owner while it was down, needs both hubs once. A hub that has never heard the other speak of the log does not wait,
or an emptied hub would wait for a move of last month.

The check's scenario was run again on real processes: 36 finals, none of which differed or lacked the mark.

## What cannot be closed

A snapshot of the disks preserves everything. `SnapshotOrPowerCutTest` runs two pasts. In one the site loses power. In the other it
is snapshotted at that moment, runs on while east makes a final, and is put back. West then has the same disk and, for 20 minutes, gets
the same bytes at the same times. After the power cut it owes a final within those 20 minutes. After the restore, a final without
records that it never hears of differs from east's. No rule for west is right in both.

So the hubs report it when they meet. With the detection switched off by hand, real processes gave different finals again, and both
hubs logged the site and gave the same span. The report is kept by each hub and not in the fleet, since both find it by themselves.

One fault remains even where the copy is noticed. In the run above west showed an open window through 425 of the restored log, and
later copied east's final, through 248 and unmarked. Withholding such open answers would break the 15 s for a site that was only moved.

## Marks

- A hub drops all of a site's facts at a loss, also of earlier windows. The site now stays in those answers at `through` 0, which is
  true and can carry the mark. A list beside `written_off` would have been a second place for clients to look.
- While the other hub may have an older final, the site stays at 0 too. Holding the whole answer back would make other sites' records
  late. That a window has begun to count the new log is stored, or a restart without the other hub would take it back to 0.
- A loss marks ten more minutes. A hub cannot narrow that, because the lost records may never have been reported.

The simulator's judge had an exception for each of the three, and now has none. 200 seeds with operators passed.
