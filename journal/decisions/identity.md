# Whose folder, whose certificate, and which state

Area: the hub.

## The problem

An independent check of 8bdda94 followed the documents with one slip each. A namesake's folder from another cluster put
foreign records into a final. Another site's certificate, taken up at a renewal, counted one site twice. A backup copied
over a hub's folder gave a final of 101 where the other hub had 111.

## Where the cluster's id lives

It must survive the loss of every secret, and tools rewrite the topology.

| option | why not |
| --- | --- |
| the authority's key | replacing a stolen key would disown every folder |
| a digest of the topology | it changes with each site, and staging may have the same file |
| drawn by the nodes and learnt from peers | a foreign folder is then found only after a peer answers, and two hubs cannot outvote each other |
| **made by `init`, as Kafka's and TigerBeetle's are given when storage is formatted** | chosen |

The id is part of the authority's *name*. So each certificate shows it as its issuer, a node needs no further file, and
every handshake checks it. `init` keeps a copy beside the topology, with the topology's path: in a copied folder it cannot
tell staging from a replacement of the secrets, and asks.

The price is that deleting the secrets and running `init` does not start a new cluster; `--new-cluster` does. Whoever
forgets that, empties the sites and keeps the hubs' folders, has the same cluster with new logs, and the id is no help.

## A folder's label

A copy over a folder overwrites a label's content, but removes no name. So the label is also a file's name, and a mix has
two. The two spellings restore each other, which lets us refuse unlabelled data without locking a node out for one flipped bit.

## A wrong address at the log port

Looking for relatives, we found that TLS admits all nodes of a site alike. A node with an emptied disk, whose addresses for
both peers led to one of them, believed that it had heard both. In `OperatorSlipsTest` the two then elected a leader while
the only node with the last five batches was down. Calls now name their recipient.

## Gaps in the hub's store

The backup brought back an old manifest and an old write-ahead log, and RocksDB then replayed the newer log after them.
Serial numbers in the changelog would guard one table of several. One counter for the store would be overwritten by the
newest write, and hide the gap. So each write adds a marker of its own and deletes its predecessor's (`WriteChain`): any
gap or mix leaves two. That costs a put and a delete of 17 bytes a write; we did not time it. Finals are in the same store.
Cursors have random file names and last 35 s, so a copy adds files and replaces none with another's.

A site node's segments are written again from the log, and Raft's files are cut down to an unbroken run.
`OperatorSlipsTest` copies a backup over such a folder under load. By reading, one case remained: the older copy ends in
entries that were never committed, and a newer file happens to begin at exactly the next index. Ratis's entries do not name
their predecessors, but its folder keeps two rules that a mix breaks. No file follows an open one, and no entry has a later term
than the stored one, which a backup overwrites. `RaftFolder` now drops what breaks either. A mix could still pass if the
older copy's last file is closed and the stored term is as late as the newer file's.

## A hub on a full disk

A failed write cannot safely be tried again, and a hub that stops needs somebody to start it. A paused hub is a fault that
the others already handle, so it now pauses before the disk is full (`DiskReserve`).

We tried it once on a 600 MB tmpfs, under up to 4,000 records a second, filling the disk with `cat /dev/zero` while queries
were being added. `/health` gave the reason in 4 ms, and the other hub went on making finals. The hub served again 0.1 s
after the filler was deleted. Killed and started on the full disk, it waited, and served 1.1 s after there was room. Then
all secrets were replaced and the nodes restarted in turn. All 19 acknowledged queries were at both hubs, and 8 windows
were right at both. A flush or a spill that meets the full disk still stops the hub; that run met neither.
