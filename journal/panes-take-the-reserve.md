# Retained totals could take a disk's last byte

**Found** by reading, in an independent test of storage. It was not seen on real processes.

**Cause.** A site with full disks writes retained totals so that records can expire. Nothing limited them, though the log needs the same reserve to expire those records.

**Fix.** No pane is written into the last quarter of the reserve. Keeping them out of all of it lost, since a full site could then never expire a record.

**Cost.** One more system call for each piece of a pane. A minute whose totals need over three quarters of the reserve waits for room.

**Test.** `FolderPaneStoreTest`.
