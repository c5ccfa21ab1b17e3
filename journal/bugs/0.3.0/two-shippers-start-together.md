# Two shippers that started together both sent a log

Area: clients and tests.

**Found** by going through "What it does not notice" in the shipper's manual. On a real site, 50 lines were saved as 100.

**Cause.** Each asked for the log's mark, and set it only later.

**Fix.** A mark's request with the number 2 asks and sets in one step. The lines wait in the backlog meanwhile, and the loser stops as for a lost state. Nodes of 0.2.0 take it for a plain setting, so the site's state stays the same everywhere.

The first try sent a body of each shipper's own, and expected a 409 for the second. It passed against a fake site that had been changed to match, and failed on a real one, which ignores a mark's body.

**What remains.** A repeated request would meet its own mark, so a claim that gets no answer is not tried again. Storing who set a mark would mend that, at the price of a new format. That was not tried.

**Tests.** `EasilyDoubledLinesTest.ofTwoShippersThatBothFindALogNewOnlyOneSendsIt`, which fails without the fix, and `LogStateTest.onlyTheFirstWhoClaimsAMarkGetsIt`.

An independent test broke the fix. A shipper that asked amid the other's claims was refused, and had struck off the marks that it did not find. Its restart with `skip` doubled 550 of 600 lines.
A refusal now keeps them all to be asked for again: `oneThatWasRefusedAmidTheOthersClaimsAsksForEveryLogAgain`. In 5 of 61 runs both shippers gave up, so they now claim in one order and stop at a loss.
