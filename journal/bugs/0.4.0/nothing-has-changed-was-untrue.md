# "Nothing has changed", but it did later

Area: the hub.

**Found** by an independent test of the operator's tools: `refused-confirmation-ends-rollback` and `refused-drain-stops-site`.

A `confirm-release` timed out, its repeat was refused, and the hubs carried out the first one after the site had been rolled back. A drain ended with one hub's refusal, although the other had said that the site may have stopped taking batches.

**Causes.** Three commands refused outside the queue of changes, which alone knew of open votes. A proposed format had no deadline. The command line dropped the first hub's reply.

**Fix.**

- While a vote is open, every refusal and every timeout is a 503 that says so.
- Only the hub that proposed a format has it decided, and only for about as long as the command waits. A ballot that may have decided it is still finished.
- If one node may have carried out a request and the next gives 409, a command shows both replies and exits with 3.

**Cost.** A bad command is 503 and not 409 during the seconds of another vote.

**Tests.** `ReleaseConfirmationTest` and `DrainCommandTest.oneHubsRefusal…`.
