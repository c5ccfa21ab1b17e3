# A read got 500 when two threads wrote cursors at once

Area: clients and tests.

**Found** by `lab/check/run thresholds --seed 93102`: one read and one stream failed with a `ConcurrentModificationException`. No release has the bug.

**Cause.** [Shares for tokens](limits-without-shares.md) made `CursorFolder` several objects with one map of key files, and each locked only itself.
A lost count could also have deleted a file that a cursor still needed.

**Fix.** They lock the map.

**Test.** `CursorFolderTest`.
