# Three slips that an independent check found

Area: ingest and the site's log.

A checker followed the documents under traffic, exactly and then with one slip. Three of its findings changed a design.

## A fork is kept until its loss is accepted

A site was started on old copies by mistake, and the hubs refused it. The operator put the right folders back one node at a
time. Each node found itself on a fork that had lost, dropped it and turned healthy: 3,300 records with receipts were gone from
all three disks. One node that was forgotten on its old copy did the same to two right folders.

We had guessed that the fork whose epoch began later is the one that the operator wants. But a site cannot tell a restore from
a slip: its folders look the same after both.

| option | |
| --- | --- |
| exit with code 2 | A node's own folder must never be refused, and nothing would start it again once the loss is accepted. |
| move the fork aside, and adopt the other | It needs room for both, and all three nodes end up healthy on the wrong log. |
| **wait, and say why** | Chosen. The node goes on by itself once the winning log shows an accepted loss, from the site or from the hubs. |

## An outdated file is told from an edited one by a history

"A file asks for what differs from the node's last file" let a node that had missed two edits ask for the first of them. That
shortened a site's retention, moved an `until` back, and deleted finals at both hubs.

The site's log and the fleet now keep the last 64 replaced values. Our first rule ignored such a value if the node's last file
was not in force. It missed the check's own case: `finals` went from 30 d to 30 s and back, so the other hub's last file was in
force again. So a node also notes how long the history was at its start. Ignoring every replaced value would be simpler, but
nobody could then go back to an earlier retention.

## The hubs tell each other how far they have heard each log

A hub that was down while a site was restored had heard less than the site still had. It took the restored log and made 4 finals
without the mark `data_loss`, although the other hub was refusing that log.

Now each hub sends what it has heard when a session begins, and refuses a log that lacks what either has heard. A starting hub
may apply frames before that message comes. Making frames wait for it would delay a hub whose peer is down, and dropping the facts
would make answers regress. So the hubs keep them, and make no window with that site final from the fork on until the loss is
accepted. What the other hub said is kept only in memory, and finals that a hub made while the two were apart stay unmarked.
