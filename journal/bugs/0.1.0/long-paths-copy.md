# A final answer with long rows was never copied

Area: floods and overload.

**How it showed.** 1,500 paths of 16 KB, and a hub that lost its disk while the site could not supply the window. It never
regained that answer, and each try broke the hubs' link. The independent check of security found it.

**Cause.** A stored part of 2,048 rows crossed as one message, of 39 MB.

**Fix.** A part now ends at 512 KB of text ([long-paths-final.md](long-paths-final.md)), so the copy needs no change. A hub
that is assembling an answer takes no copy of it, since an earlier version may have cut that into other parts.

A final that an earlier version stored keeps its parts, and at first could still not be copied if one was over the link's limit.
`FinalPieces` now cuts any part into messages of 1 MB. The pieces of one part cross in a row, so a hub joins one part at a time.

**Cost.** Long rows take more round trips to copy. Not measured. The pieces changed the link protocol.

**Tests.** `AssemblerTest.longKeysAreMergedAndStoredInPiecesOfBoundedSize` checks the size of every part, and `LargeFinalPartTest`
copies one of over 32 MB.
