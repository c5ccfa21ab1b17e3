# Two processes took part as one hub

Area: the hub.

**How it showed.** A hub was moved after its machine was lost, and that machine later started again. Both processes were healthy, and
threw each other off the other hub's link all the time. During a partition the old one agreed to a write-off that the new one never
heard of, and finals differed for good. The independent check of the runbook found it.

**Cause.** The hub that is dialed gave the session to whoever dialed last.

**Fix.** When a connection displaces a session, that session is asked for a reply (`DuplicateHubCheck`). Only a second process can
give one. The later process is told to stop, and exits with code 2. Mere messages on the old connection are no proof: a proxy can
deliver those of a dead process.

At first any refusal from the other hub stopped a hub. `MutatedInputTest` garbled a message into one, so now only that very text does.

**Cost.** One small message when a hub reconnects.

**What remains.** An old machine that starts while the new one is cut off takes its place. That is the case of a hub that is removed
while a partition hides it: the other hub cannot tell the old machine from a hub that has restarted on an old disk.

**Test.** `PeerTest.aSecondProcessOfTheOtherHubIsToldToStopAndTakesNoPart`, and the one after it.
