# A test failed when a draft was renamed

Area: clients and tests.

**How it showed.** CI refused a whole submission, since `SortedSegmentsTest.aPowerCutAmidSortingAndThenALostDiskLoseNothing` met `NoSuchFileException: run.draft`. An independent review found the cause.

**Cause.** `Files.walk` reads each entry's attributes after it has listed the folder, and throws if the entry is gone by then. The test walked the folder of a running node.

**Fix.** `FileOperations.filesUnder` passes over files that vanish, and still fails on any other error. It replaces the walks in `NodeProcess`, `RealSourcesTest`, the lab's `Folders.find`, `DataFolder` and `FixedSettingFile`.
Two more races of that test kit are gone: a node may have no record file yet, and a backup now waits until SIGSTOP has stopped every thread. The test's faults, timing and assertions are unchanged.
The other walks are of folders that no process writes: set-aside stores, unpacked packages, samples, and dead nodes.

**Test.** `FileOperationsTest.aFolderIsListedWhileOneOfItsFilesIsRenamed`.
