# Lines that the shipper lost or doubled without a word

**How it showed.** The independent check of the shipper tried each case of "What it does not notice" in `docs/ingest.md`, and showed that
six could be noticed. Each lost or doubled up to 100 lines in silence. The common cause: a file was known only by a sample of its lines.

| case | fix |
| --- | --- |
| a log last seen empty got lines and went to an `olddir` | `EmptyLogs` stores its inode and the time. It is found by the inode; if only a name fits, the shipper refuses |
| a last record without a line feed | it is sent once its file is rotated, if it is whole and cannot go on (`NextLines`) |
| two shippers through hard links | each open file has a lock by device and inode |
| `grep 404 access.log > access.log.404` | a rotated file whose times lie within another's is refused (`FilePieces`) |
| one followed log appended to another | equal lines are excused only if they do not go back in time (`ServerRepeats`) |
| an `olddir`'s past, sent after `cp -r` or `gzip` | the older files of a newly found place are skipped by their text |

Three more were found by reading, and reproduced by tests: the files of a link that turned twice while the shipper was stopped
(`MissedLinkTargets`), a good line of over 2 MiB, which was cut, and files of pzstd, which were not taken for compressed.

**Cost.** More refusals where the shipper cannot tell. Two logs that get the same requests over 10 s out of order are now refused. The
checkpoint holds a little more for each file. Speed was not measured; the new searches run only for a file that is unknown or gone.

**Tests.** `EasilyMissedLinesTest` and `EasilyDoubledLinesTest`.

**Still open.** What leaves no trace, such as a file that came and went while the shipper was stopped. Two histories then leave the same
bytes on disk, so no shipper can tell them apart. It is in the README's known issues.
