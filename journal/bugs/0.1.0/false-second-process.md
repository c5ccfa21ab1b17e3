# A hub warned of two processes where there was one

Area: the hub.

**How it showed.** "Two processes seem to run" was logged after ordinary restarts and cuts. No process was stopped.

**Cause.** A hub without a session [calls the other](second-dialed-hub.md), and hangs up once it has a session. If the call arrived just after that session had begun, the session's reply
passed for proof of a second process, also if the caller had hung up by then. The refusal reached nobody.

**Fix.** A call is forgotten when its connection closes. The close can arrive after the reply, so in a session's first 10 s the refusal is still sent, but without the warning. A second
process that gets it logs the reason itself, and exits.

**Cost.** If two processes start within 10 s of each other, the other hub logs only a notice.

**Test.** `PeerTest.aCallerThatHasHungUpSinceItGotTheSessionIsNotTakenForASecondProcess`.
