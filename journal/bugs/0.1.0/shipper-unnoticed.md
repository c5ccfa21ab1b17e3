# Lines that the shipper lost or doubled without a word

Area: the shipper and formats.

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

## The remaining cases, one by one

| case | verdict |
| --- | --- |
| A piece of a compressed file is read before that file | Mended. The archive that began last before the piece is searched, which may cost one more pass over it. `EasilyDoubledLinesTest.aPieceOfTheUnreadPartOfACompressedFileIsRefused` fails without that |
| Two shippers start together | [Mended](../0.3.0/two-shippers-start-together.md) |
| Both begin on an empty log | Two machines whose first lines are the same health checks send the same bytes. Refusing would stop such a fleet |
| Lines of a file that is deleted or moved away during a stop | The folder is the same with and without those lines. Refusing would follow every ordinary deletion, and bring no line back |
| A lost state at another site, or after 50,000 files | The shipper and the site have just what they have at an honest first start |
| Another log that is named like a rotated file, and was idle or absent | A file that was rotated during the stop has the same name, times and lines |
| A few lines from a log's ends, or of its last 10 s, are copied | A server that gets equal requests writes the same bytes |
| A file matches every sampled line of one that is gone | If all its lines match, it is a copy by every sign. If only unsampled ones differ, a hash of the whole text would tell. That needs a new state format and a full read after each rotation, and was not tried |
