# A review of syncs, drafts and dropped errors

Area: tests and the lab.

An independent search of the code listed ten places that might lose or misjudge a file. None had shown in a run. We read each.

## Mended

**A disk mounted inside a node's `log` folder.** The check for an existing log walked into that disk's `lost+found`, which only root may open, and would
have failed. The check of a data folder skipped it at the top alone. `FileOperations.filesUnder` now skips it for both.
Test: `FileOperationsTest.aDiskThatIsMountedInsideIsListedWithoutItsLostAndFound`.

**A hub's hint that could be read but not opened for writing.** The hub ran on, and the outdated hint would have vouched for a backup from just before that
start. It is now deleted, as after a failed write. No test shows this: tests may run as root, whom no permission stops.

## Sound

| suspicion | why it does no harm |
| --- | --- |
| `makeFolder` syncs no name if the folder exists | It takes a kill between two calls, and then a power cut before the kernel's own write-back. The node then finds an emptier folder, which it survives |
| All writers of a file share one draft | Each such file is written at the start, by one thread or under a lock. The note of the schema has only one possible content, and a digest |
| The file `running` is not synced | It means nothing to the next start |
| `RestoredFolderDetector` drops an error | The folder then counts as doubtful |
| A hub's note of damage is not synced | Without it, the next start meets the damage again and notes it |
| Keys, panes, Raft's segments, repaired record files and damaged stores are renamed by their own code | Each syncs the file and then the folder. Panes that are not synced can be computed again |
| `Files.size` of a file that may be gone | Both callers read a folder that is their process's alone |

## Two more from the journal

**The `log` ports** were said to have no limit for a site's own nodes. That was true under gRPC. They now take 96 such connections, which
`LimitsTest.aNodeThatOpensTooManyConnectionsToALogPortLosesItsOldest` shows.

**A file with a very large batch** is tried for sorting again after each restart. That stays, as a limit. It failed for lack of heap, and a restart
is the only moment at which the heap can have grown. The try runs in the background, and no receipt or answer waits for it.
