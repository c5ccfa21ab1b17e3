# Retained totals could take a disk's last byte

Area: clients and tests.

**Found** by reading, in an independent test of storage. It was not seen on real processes.

**Cause.** A site with full disks writes retained totals so that records can expire. Nothing limited them, though the log needs the same reserve to expire those records.

**Fix.** A pane leaves room for one more checkpoint, and 512 kB for the log's entries.

At first it left a quarter of the reserve. An independent test then let another program fill the disks beyond that. No roll-up was written, so no record expired, and the site stayed at 507.

**Cost.** Two more system calls for each piece of a pane.

**Tests.** `FolderPaneStoreTest` and `DiskSpaceBudgetTest`.
