# The shipper: exactly once from files that move

Area: ingest and the site's log.

## The problem

A site saves a named producer's batch once, if a retry has the same number and the same bytes. A shipper that crashes must
therefore be able to send the same bytes again, though the log may meanwhile have been renamed, truncated or deleted.

## Store the batch, not its offsets

Offsets would be smaller, but after `copytruncate`, or compression, the bytes behind them may be gone. The shipper could then
neither repeat the batch nor learn whether it was saved. So the compressed batch itself goes into the checkpoint, with the
progress that follows it, in one atomic write before the first attempt. It costs a few fsyncs for each batch, five batches a
second.

The log file is fsynced as well before its lines are sent. Otherwise a power cut could leave the file shorter than what was read of
it, which looks just like an older copy.

## Know a file by a sample of its lines

The first design knew a file by its inode and its first kilobyte, with one list of cursors for each path. Somebody who
followed the documents lost a file that began with the same header as another, and doubled lines with `gunzip`, `cp -a`, a
link to the folder, and `access.log*`. Each case would have needed an exception, so the rule was replaced.

The trackers of other shippers show what users do, and where each simple identity fails:

| identity | fails when | seen in |
| --- | --- | --- |
| inode | a new file gets a deleted one's inode, or a file is truncated | elastic/beats 1341 and 40197, vectordotdev/vector 2701 |
| hash of the first N bytes | a file is shorter than N, or files share a header | vector 2701, 643 and 5833, beats 44749 |
| either, of the bytes on disk | a rotated file is compressed | vector 7990 and 13193 |

Two exact designs were rejected by arithmetic, and not built. A hash of every line read takes 48 GB for a week of 10,000
lines a second. A hash of all the text read makes each start read every file again, while new lines turn late.

So the shipper keeps one table for all logs, of the texts that it has read, each with the places and hashes of a few
lines: every line up to the first record, one at each power of two of the offset, and the last. A file is compared with
them by a few dozen short reads. Since the header is sampled line by line, the place at which two files part is known
exactly there. After the first record it is not, and there files have no ordinary reason to part, so the shipper refuses.
Compressed files are compared by their text, at most 32 MiB of it between two batches, and once finished are remembered
by a fingerprint. The inode remains only to notice a log that repeats a file which still exists, and to keep two equal
files apart once an operator has said that they are two.

"No ordinary reason" was a wrong guess, which the test with a real nginx found in a later run. Its default format has whole
seconds, so two files that begin in the same second can begin with the same line, and the shipper stopped at an ordinary
rotation. The first 512 bytes after the first record are now sampled whole too. A file that parts from a text there, while
another file still holds that text, is another log.

## Lines of one second prove nothing

A check with nginx's format, one to three distinct lines a second and a rotation every 0.4 s found two faults. The shipper
refused ordinary rotations, saying that the log still held the last line read. That happens when a listing misses the file
that is being rotated, which a test reproduces; so a doubt now has to last for five looks. And of 7,347 lines it lost 682
without a word. Short rotated files equalled the start of others, and passed for earlier copies.

Inode and creation time cannot decide this alone, since `copytruncate` and compression change both. So where all matching
lines have one time, `FileMatcher` lets each text stand for one file only. A second file that is compatible with it is in
doubt. The rule applies only once a repeated record has been seen, or every copy of a file with one record would be refused.
`RepeatedLinesTest` draws such logs, with both rotations, compression and crashes.

A match of fewer than four lines within one whole second is now treated so even before any repeat has been seen.

## Lines that turn up elsewhere

Comparing lines in their places cannot see `cat`, `tail` or `sed -i.bak`, which shift them, so such files were sent again.
`CopiedLines` now looks up every unread line of a file among the sampled lines of all texts, before any of it is sent. The
price is a hash for each line, and a second reading of a backlog that exceeds a batch.

One equal line proves nothing in a log with whole seconds. But two files of a log share at most the second of their rotation,
so lines of two times at the same distance do. Each text therefore also keeps its last four lines and the last of an earlier time.

We considered replacing `FileMatcher` with a running hash and lines sampled by their content, and did not build it. The hash
cannot separate the hard cases, in which the bytes really are equal. One line sampled in each 256 KiB would be 4.6 million
in a week at 2 MB/s, in a checkpoint that is written five times a second. So a piece from a file's middle can still escape.

## Files that move out of sight

Names cannot find them: `other/access.log.1` or `access.2.log` may be another log's. So `MovedFiles` searches by text, once,
when a text vanishes. The file that it finds shows where rotation puts files and how it names them, which also yields the
generations that came and went meanwhile. If it finds nothing, it logs an error and does not refuse: the file may simply
have been deleted, and stopping would save none of its lines.

## What cannot be told apart

Each row's two histories leave the same files. `AmbiguousFilesTest` runs both.

| one history | the other | the shipper |
| --- | --- | --- |
| a log was copied when it had one line | a second file began in that second with an equal line | refuses |
| a rotated file of one second was put back as the log | it was deleted, and the new log got equal lines | refuses |
| a log moved, and its state was lost | another machine's log begins with equal lines | refuses |
| a log grew | it was emptied, and got the same lines again and more | takes it as grown, or it would stop at each new line |
| a new log holds a copy of the last line read | an equal request came in that second | sends it, or it would stop at ordinary rotations |

## A batch belongs to a site

Only the site that saved a batch can recognise it. URLs do not tell sites apart, since a site's addresses change and
`--to` can mix two sites by a slip. So the checkpoint names the batch's site, and a node of another replies 421.

## Two shippers

Two shippers with one state were always refused. With two states they doubled every line. A lock on the log could block a
server that locks its log, and the shipper may have no right to make a file beside it. So it takes a shared lock on one
byte of the log's folder, and asks the kernel whether anybody else holds it.

## What a lost state costs

Tried against a real site. Of 307 lines, 280 were saved, 50 of them in the current file. The current file had 20 unsent
lines, and the rotated one 7.

| the state was | exit | saved twice | lost |
| --- | --- | --- | --- |
| deleted | 0 | 50 | 7 |
| deleted, with `--from-end` | 0 | 0 | 27 |

In two more runs a state that was one batch old was refused with 1, and a damaged one with 2. Neither saved a line twice.

The first row is a slip as small as a mistyped `--state`, so we did not leave it at that. Our first mend named the producer
after the machine and the log's path, so that the site's 409 showed a lost state. It missed a log that had moved, and every
state made after such a refusal, whose name had to be random.

Now the site knows a log by its text. Before a file's lines are sent, the shipper has the site remember a *mark*: a hash of
the file up to one of its first four records. For a log that is new to its state, it asks for those marks. It asks only
then, because logs on two machines can begin with the same health check, and that must not stop a running shipper. Marks
are kept apart from producers, and the oldest of 50,000 is dropped: 1,000 shippers that rotate hourly make 192,000 in eight
days, and a site then refused batches beyond about 130,000 producers ([now 500,000](producer-names.md)).

Sending a file's first batch under the mark's name would have needed no change at the site. But if two machines then used
one name, a retry could no longer learn whether it had been saved.

A producer for each file, named by its first record and numbered by offset, would let the site remember everything. It was
rejected because a site holds its seal for a producer that falls silent, so each rotation would delay finals.

## How it is checked

`RandomOperationsTest` draws 50 operations for each seed: both rotations, copies, hard links, four compressions and their
undoing, files that leave and return, moved and copied folders and states, a second shipper, another site, and other
arguments. The shipper may look, or crash, between any two steps. Any refusal but that for a changed site fails the test.
The build runs 30 seeds; 5,000 passed. It found two needless refusals in the new design:

- The inode of a *copy* was noted as the original's, if the copy happened to be read first.
- After a folder was copied, a copy seemed to be the original, apparently because it had been given the original's old
  inode. The time of a file's creation is now compared too.

With a mend taken out, these many of the 30 seeds fail: parting within a header, 30; the lock, 28; a moved log is not new,
14; the batch's site, 2. Seeds cannot put a rotation between two reads of one look, so `FileIdentityTest` also rotates from
another thread. Without the second comparison after each read, it failed in 4 runs of 20; with it, in none of 20.

`RandomSlipsTest` adds lost states, edits, joins, cuts, `olddir` and `extension`, with ten seeds for each kind and for their
mixture. Before these mends 73 of its 80 runs failed, at least five of each kind. The marks shifted
`RandomOperationsTest`'s draws, and 2 of 600 seeds then lost lines to an older fault: a second spelling of a log's path
made the log count as new, if every known file of it was gone. Paths are now resolved before they are compared.

Real processes: 1,217,601 lines were written in 60 s, through 50 rotations of both kinds with gzip, 30 SIGKILLs of the
shipper and one of each site node. None was lost or saved twice. `RealSourcesTest` does the like with a real nginx.

## The marks by which a site remembers a file

Names that begin with `skycube-mark:` are reserved for [the shipper](../../docs/shipper.md#what-a-lost-state-costs). An empty batch under such a
name gets 400 like any other. With sequence 1 it also makes the site remember the name for 8 days, and with sequence 0 it
gets 409 if the site does.

## The details in release 0.4

**What slows the shipper.**

- A line may have 16 MiB.
- Each batch looks into every log that is behind. With 1,500 such logs, the shipper sends [about 3 MB a second](connector-memory.md).
- The shipper remembers a vanished file for 8 days of running, and at most 10,000 such files.
- A first start sends nothing until the site has answered about all its logs, which took
  [30 s for 200 logs](../bugs/0.1.0/shipper-many-logs.md) on two cores. Finals wait meanwhile.
- A log that its server writes with zstd, xz or bzip2 is decompressed from its start whenever it grows, and the other
  logs wait. A plain or gzip log is not.
- Under a format with `#Fields` lines, a start reads the sent part of each unfinished file once, to find its headers.
