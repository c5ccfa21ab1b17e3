# A hub's old process could agree to a change before it was found out

Area: the hub.

**How it showed.** By reading, in the independent check of [the fix for two processes](lost-hub-returns.md). It was not seen in a run.

**Cause.** An old process that is resumed dials the other hub and takes the session. It is stopped only once the new process has replied to the check. Until then it could be
sent a proposal, or make one, while the new process went on making finals without the change.

**Fix.** No proposal is sent or answered while the displaced session may still reply (`Peer.checkedSession`).

**Cost.** A change of the fleet waits up to 4 s after a reconnection whose old connection was never closed.

**Test.** `PeerTest.nothingIsAgreedWithAProcessWhileTheOneThatItDisplacedMayStillReply`. It covers the check, and not the whole race: the simulator has one process for each hub.
