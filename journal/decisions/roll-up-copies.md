# Copying the roll-up, and retention in the log

Area: a site's cube.

## The problems

Each node made its own roll-up from the records, and nothing copied it. A node on an empty disk got only what the records
still covered, so three replaced disks left one day of 400. Expiry asked only the leader whether it had rolled a minute up.
Each node also read the retention from its own file, so while nodes were restarted in turn, the leader expired records
that the last node had not yet rolled up. Independent checks that followed the documents found both.

## What says which files there must be

| option | cost | verdict |
| --- | --- | --- |
| the files' bytes go through the log | 11 MB entries each minute at 200,000 records/s, and a checkpoint still could not hold 110 GB | no |
| the log lists each file with a digest, as it does segments | 19,680 entries, a new command, and another to replace an entry, since a file that is made again may be cut into other chunks | no |
| the log holds five times, the `Horizon`, from which the list follows | five numbers | chosen |

A pane already carries checksums, its span, its view's id and its seal's position, so any sound file for a span is right
and no digest is needed. Each node tells the leader in its status how far it holds the roll-up, and the leader lets records
expire up to what two nodes hold. Waiting for all three would let one dead node fill the other two disks. Not waiting at all
for the third would make it unhealthy whenever it copied a moment later, so it gets ten minutes.

A lacking file makes `/health` 503, because that is what an operator waits for before the next disk. Unlike a lacking
segment, it does not stop the node from saving records, and the node gives up by itself once both others have said that they
lack it too. An hour from last year is not worth a site's intake.

## Seals and late counts

A final names its seal's position and its late records. Both went with the records, so `through` changed and `late`
vanished. They could have gone into the files' footers, but the uplink asks for them on its own thread, before it loads
anything. So the log keeps one seal for each minute and hour that is kept, and the site's first. Late records are booked at
the time of the newest seal, so a running count at each seal gives any span's count by subtraction.

This has a price. A standing query's 5 s panes used to answer spans whose records had expired, with a wrong `through`. Such
a span is now 410 unless its ends are on minutes, as the documents always said.

## Retention and lateness

They are replicated state, changed by a command that names only the values to change. The state machine applies the
retention to each seal, so a seal that was proposed just before a change cannot act on the old value. A node remembers its
file only once the site has committed the request; remembering it at the start would lose a request made without a quorum.
The request has a call of its own, because forwarded batches are refused while a disk is full, which is just when an operator
shortens the retention.

## The other two faults after expiry

- The hub took one expired window to mean that all earlier windows of the plan had expired. That holds for records, but
  the roll-up answers older spans on minutes. Each window is now refused by the site itself. The price is one small ask for
  each expired window of a query with an old `since`.
- When an open window could not be loaded, the site dropped all windows of its view and began again, for ever if the cause
  was expiry. That series now begins after the window, and the view's other series go on.

## What was tried

One run of real processes on one machine saved 974,985 records and let them expire. Then, under the same traffic, each
node's folder was emptied in turn, and after that a bit was flipped in every roll-up file of each node in turn. Each node was
healthy 2.3 to 3.9 s after its start, and gave the same rows, `through` and `late` as before.

The first version read a file's directory only at the start, and only if its span was sealed by then. So a file from another
history of the log could count as held until the daily check, and its records could expire. Each is now read when its span
is sealed.

No roll-up of full size (110 GB) has been copied. The tests move the log's clock through days, with small files.

## The details in release 0.4

**How copies are kept.** Records expire only once two nodes have synced their part of the roll-up. A third node in reach is waited for too, for
up to ten minutes.

The log says which files there must be, and a node fetches any that it lacks from another node. It notices a deleted
file within a minute, and damage when it reads the file, which it does at least once a day. While it lacks a file whose
records have expired, its `/health` is 503, though it still saves records. So the roll-up survives any number of lost
disks, if you wait for `/health` after each. The same holds for `retained-` files.
