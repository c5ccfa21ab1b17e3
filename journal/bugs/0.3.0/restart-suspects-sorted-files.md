# Every restart took every sorted file for damaged

Area: ingest and the site's log.

**How it showed.** An independent test of the site restarted a node on its own sound folder. Each sorted record file got a `.suspect` marker, so the node read them all before it counted again.

**Cause.** A start compared each file's length with that of its plain form. A sorted file is always shorter.

| option | verdict |
| --- | --- |
| Store the sorted length in the file or the checkpoint | A new format, and old files would still be read in full |
| Trust any file that begins as a sorted one | A file that is cut short would pass |
| **Read the heads of its groups, and see that the last one ends within the file** | Chosen |

**Cost.** A start reads one head for each group of a sorted file, and none of its records.

One node with 3.1 to 3.5 GB of sorted files was killed and started again, on an idle machine of 32 cores, three times for each version in turn.
The files were in the page cache, so the bytes say more than the seconds.

| until its `/health` was 200 | ace37b75 | 9b58b6e7 |
| --- | --- | --- |
| MB read | 3,486; 3,345; 3,227 | 64; 43; 47 |
| seconds | 3.4; 2.7; 3.4 | 2.3; 2.3; 2.8 |

**Tests.** `SegmentSorterTest.aRestartSuspectsNoSoundSortedFile` and `aRestartSuspectsASortedFileThatIsCutShort`.
