# After a plain power cut, a site rejected late lines for good

Area: clients and tests.

**Found** by an independent test of [the check by witnesses](snapshot-books-behind-final.md), which had caused it.

**How it showed.** With one hub down, a site rebooted and sealed part of its backlog. A final had the witnesses record that seal. After an election, the site said that it had gone back to old folders.

**Cause.** The hub took any mark that it did not know for one of a lost history. But it knows only some marks of a new chain, and none after a lost disk.

**Fix.** It asks the site whether its log has that mark. That costs one round trip.

**Test.** `CopiedSiteTest.aSealOfThePresentHistoryAtTheWitnessesIsNoSignOfALoss`.
