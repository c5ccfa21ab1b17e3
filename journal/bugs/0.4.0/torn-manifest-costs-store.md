# A power cut during a flush cost a hub its whole store

Area: the hub.

**Found** by [the first power cuts with lost writes](../../runs/power-cuts.md), in the first outage of a hub.

**How it showed.** The power failed as RocksDB synced its manifest after a flush. The file kept its new length, but the last record ended in zeros. RocksDB reported a checksum mismatch, so the hub set the store aside and began empty.
The other hub made up for it, and no answer was wrong. But both hubs get the same frames and so flush at nearly the same time. One cut of both could have cost every final whose records had expired.

**Cause.** RocksDB forgives a manifest whose last record is cut short, but not one whose last record has wrong bytes. POSIX allows either after a power cut. ext4 in its default mode does not extend a file before its data is written, so it is unlikely to show this.

| option | verdict |
| --- | --- |
| `best_efforts_recovery` | Not tried. It is documented to skip the write-ahead log, and so would lose synced writes |
| Cut the torn record off before opening | Needs our own parser of RocksDB's log format, and must guess whether the record had been synced |
| A new manifest for each change (chosen) | The manifest in use is never written to. RocksDB switches by a rename, after the new one is synced |

It takes two settings, since RocksDB otherwise lets a manifest grow to six times its compacted size whatever the limit.

**Cost.** Each flush or compaction writes the whole list of files, at about 100 bytes a file, and syncs twice more. That was not timed. The files' format is the same, so release 0.3 reads them.

**Test.** `RocksStoreTest.aPowerCutThatTearsTheRecordOfAFlushLosesNothingThatWasSynced`. `skycube power-cuts` now counts a store that is set aside as a violation.
