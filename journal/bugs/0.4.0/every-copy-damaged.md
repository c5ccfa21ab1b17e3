# Three copies that were damaged in different places were all given up

Area: ingest and the site's log.

**Found** by reading the repair code. One flipped bit in each node's copy of a record file left every byte sound somewhere, yet the site waited until an operator gave the file up.
The roll-up was worse: a node deleted its damaged file at once, and then found no sound one.

**Fix.** `FileCopies` recovers one checksummed part from several copies. It tries each copy, then the majority of three, byte by byte, and then 62 mixtures of each pair.
`SegmentPatcher` and `PaneFormat.assemble` walk their formats with it. The result passes the same check as any copy before it replaces anything.
A damaged roll-up file now stays on the disk, and is served to peers, until it is replaced or expires.

| option | verdict |
| --- | --- |
| Take each batch from a node that has it sound | Not enough. A sorted file has a few large groups, and a roll-up file is mostly one chunk, so three faults soon meet under one checksum |
| The majority of three whole files | Needs no format, but fails once a disk is lost too, or one copy is sorted and another plain |
| Parity in each file | A new format, and stored files would lack it |
| By part, with majority and mixtures (chosen) | Works on stored files, and asks peers only what release 0.3 answers |

**Cost.** None while any copy is sound, but for one patching attempt if the first peer's is not. A wrong mixture passes a part's checksum about once in twenty million damaged parts.
A damaged roll-up file that nobody can mend keeps its room, and any dimension that was erased since, until it expires.

**What it cannot mend:** damage in the same place of every copy, and copies of which no two have the same form. A node of release 0.3 still deletes a damaged roll-up file once it has read it.

**Tests.** `FileCopiesTest`, and `copiesThatAreEachDamagedInAnotherPlaceMakeASoundOne` in `SegmentSorterTest` and `RollUpCopiesTest`.
