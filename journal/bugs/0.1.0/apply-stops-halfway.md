# `query apply` added some files before it refused another

Area: clients and tests.

**How it showed.** A folder had a query for which the catalog had no room. The files before it were added, and the refusal did not say which file it
meant. So it was with `--replace` and another operator's query. The independent check of the operator's tools found the first.

**Cause.** The check before any change asked only whether each file is valid.

**Fix.** It also asks whether each new definition has room, and whether the token may delete each query that it would replace. A refusal names its query.

**Cost.** One or two more requests for each file. Room that a replacement in the same folder would free does not count, so apply that first.

**What remains.** Files that fit one by one but not together are added until one is refused, as [the command's description](../../../docs/cli.md#queries-in-files) says.

**Tests.** `CommandChecks.aFolderWithAQueryThatTheCatalogHasNoRoomForChangesNothing` and `aFolderThatWouldReplaceAnotherOperatorsQueryChangesNothing`.
