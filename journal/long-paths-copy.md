# A final answer with long rows was never copied

**How it showed.** 1,500 paths of 16 KB, and a hub that lost its disk while the site could not supply the window. It never
regained that answer, and each try broke the hubs' link. The independent check of security found it.

**Cause.** A stored part of 2,048 rows crossed as one message, of 39 MB.

**Fix.** A part now ends at 512 KB of text ([long-paths-final.md](long-paths-final.md)), so the copy needs no change. A hub
that is assembling an answer takes no copy of it, since an earlier version may have cut that into other parts.

**What remains.** A final that an earlier version stored keeps its parts. If one is over the link's limit, it is not copied.

**Cost.** Long rows take more round trips to copy. Not measured.

**Test.** `AssemblerTest.longKeysAreMergedAndStoredInPiecesOfBoundedSize` checks the size of every part.
