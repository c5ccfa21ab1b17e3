# A node ran out of memory while it replayed its log

Area: the hub.

**How it showed.** `BadDiskTest.aCubeOfTwiceTheHeapSurvivesARestartAndReachesAnEmptyDisk` failed once on a busy machine. A node of 96 MB had died
without a word five seconds after its start. Its checkpoints had fallen 105 MB behind its log.

**Cause.** After a start, Ratis frees no segment that follows the checkpoint until it has closed one itself. We knew that, and took checkpoints by bytes, but
nothing bounds how far they fall behind on a slow disk.

**Fix.** At the start, `SegmentCache` tells Ratis that all segments on the disk may be freed. To do so once a leader is heard was too late, since a
node may read its entries before that. The tests' nodes now log why their JVM ended.

**Not chosen.** To stop applying until the checkpoint is saved would tie receipts to it, and hang on a full disk.

**Cost.** It sets a private field of Ratis, so another version may need another way. The node then stops at once, and so does every test of the log.

**Test.** `StalledDiskTest.aNodeWhoseCheckpointsFellBehindByMoreThanItsHeapStartsAgain`.
