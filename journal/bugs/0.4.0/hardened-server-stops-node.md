# A noexec /tmp stopped site nodes, and a new JDK stopped SQL

Area: ingest and the site's log.

**Found** by an independent test that followed the manual with the Debian package: `noexec-tmp-stops-site` and `new-runtime-stops-sql`.

## No library loads from a `noexec` folder

zstd, Snappy and DuckDB unpack their libraries into the temporary folder, and all three site nodes exited with 70.

**Fix.** `NativeLibraryFolder` takes the first folder whose files can be executed: the temporary one, the data or state folder, or the user's cache. Without one, the process exits with 2 and names the setting. RocksDB falls back on it if the hub's data folder is `noexec`.

## The JDK's spawn helper refuses another build

After a package with another JDK was installed, running nodes could start no child. Questions lacked all sites, and `/health` was 200.

**Fix.** Nodes fork their children. A node whose last start of a child failed is 503 at `/health`, and each such request has it try again.

| other way | why not |
| --- | --- |
| `VFORK` | It copies no page tables, but JDK 25 deprecates it as dangerous, and says so at each start |
| A folder for each runtime | The package manager removes the old one, and a system's JDK has only one |

**Cost.** A fork copies the node's page tables, which pauses it: for 7 to 11 ms with a heap of 10 GB on large pages, and 130 to 220 ms without them (four starts each, on busy cores). Under strict overcommit it needs room for a second heap, for a moment.

**Tests.** `NativeLibraryFolderTest` and `ChildProcessesTest`. Only the two scripts mount a folder or replace a runtime.
