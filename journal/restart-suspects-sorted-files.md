# Every restart took every sorted file for damaged

**How it showed.** An independent test of the site restarted a node on its own sound folder. Each sorted record file got a `.suspect` marker, so the node read them all before it counted again.

**Cause.** A start compared each file's length with that of its plain form. A sorted file is always shorter.

| option | verdict |
| --- | --- |
| Store the sorted length in the file or the checkpoint | A new format, and old files would still be read in full |
| Trust any file that begins as a sorted one | A file that is cut short would pass |
| **Read the heads of its groups, and see that the last one ends within the file** | Chosen |

**Cost.** A start reads one head for each group of a sorted file, and none of its records.

**Tests.** `SegmentSorterTest.aRestartSuspectsNoSoundSortedFile` and `aRestartSuspectsASortedFileThatIsCutShort`.
