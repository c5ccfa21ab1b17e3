# A replacement with a new name never joined

Area: ingest and the site's log.

**How it showed.** A dead node was replaced by one with another name, which no node refused. It stayed 503 for good, and its `/health` advised
accepting a loss. After a second such replacement the site stopped saving. The independent check of the fleet's operations found it.

**The cause.** Ratis writes the members' names into its log, and goes by those. Nothing compared them with the topology.

**The fix.** The file `members` notes the names, as `fields` does the schema's fields. A node whose folder holds a log of other names exits with
code 2, and says to give the new machine the old name. The newcomer's `/health` says the same while it waits.

**The cost.** One more small file, which older releases ignore. A folder of an older release has no such check until all three
nodes have run once.

**A first attempt** wrote the file at the first start. The independent attack on it showed that one slip in a name was then kept, and the right
topology refused. Now a log that lacks the file gets it only once all three nodes have joined under those names.

**The test.** `MemberNamesTest.aFolderWithALogTakesOtherAddressesAndAnotherOrderButNoOtherName`.
