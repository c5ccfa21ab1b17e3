# The shipper: exactly once from files that move

## The problem

A site saves a named producer's batch once, if a retry has the same number and the same bytes. A shipper that crashes must
therefore be able to send the same bytes again, though the log may meanwhile have been renamed, truncated or deleted. These
choices were made by argument and checked by tests; none rests on a measurement.

## Store the batch, not its offsets

Offsets would be smaller, but after `copytruncate`, or compression, the bytes behind them may be gone. The shipper could then
neither repeat the batch nor learn whether it was saved. So the compressed batch itself goes into the checkpoint, with the
cursors that follow it, in one atomic write before the first attempt. It costs a few fsyncs for each batch, five batches a
second.

The log file is fsynced as well before its lines are sent. Otherwise a power cut could leave the file shorter than the cursor,
which looks just like a truncation, and the whole file would be sent again.

## Know a file by its inode and its first kilobyte

- *By name* fails at the first rotation.
- *By inode* misses a file that was truncated and has outgrown its old offset, and confuses a new file with a deleted one.
- *By content* cannot tell a log from its copy while `copytruncate` is copying, and would read both.

With both, a cursor stays with its inode while the head still matches. When it no longer does, the cursor moves to a
neighbour with that head: the copy. A neighbour that begins like a file being read is a copy in the making, and is left
alone. A cursor that fits nothing is kept for a while, since listing a folder in mid-rotation can miss a file.

## How it is checked

`ShipperTest` lets the shipper look, or crash before or after the site saves, between all the steps of both kinds of
rotation. `RealSourcesTest` runs a real nginx under load, with a second log that is never rotated as the truth. Final answers
at a hub must equal it window by window through three rotations, and in total across five SIGKILLs and ten more.

Compressed rotations are not read. That is the one way left to lose lines without a word, and `docs/ingest.md` says so.
