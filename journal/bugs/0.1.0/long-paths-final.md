# Long paths killed both hubs when their window was sealed

Area: floods and overload.

**How it showed.** 40,000 records with paths of 16 KB, under a listing by domain and path. Hubs of 512 MB died at the seal,
and after each start. The independent check of security found it. The CDN's visitors choose how long a path is.

**Cause.** Limits counted rows. A final answer was encoded in the heap at once, and a merge held 512 groups of each run.

**Fix.** A final whose keys have over 8 MB is stored step by step by the `Assembler`, in the background. A run's pieces, a
merge's lots and a final's parts all end at a number of bytes, and long keys count towards a board's being full.
The names in one answer's orders are bounded in bytes too, and so are the long keys in a block that many windows share.

**Cost.** Such an answer is exact for some seconds before it is final. If its rows are long, its heading lists the sizes of
its parts. Earlier finals are read as they are, but an earlier version cannot page through such a new one.

**Tests.** In `AssemblerTest`: `longKeysAreMergedAndStoredInPiecesOfBoundedSize` and
`anExactAnswerWithLongKeysIsNotEncodedAtOnceButStoredStepByStep`.

**Rejected.** Encoding the later parts as they are stored, as a trial did, stalls the hub's thread for seconds.
