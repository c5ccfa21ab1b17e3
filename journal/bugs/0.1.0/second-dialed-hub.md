# Two processes took part as the hub that is dialed

Area: the hub.

**How it showed.** A hub was moved, and its old machine started again while one site still had the old address. Both processes served. After a cut and
a write-off, one window was final with 50 at one and 0 at the other. The independent check of the promises found it.

**Cause.** [The check for a second process](lost-hub-returns.md) ran only when a session was displaced, which only the hub that dials can do.

**Fix.** A hub without a session calls the other every 5 s, to ask about its membership. If that other hub has a session with one of that name, it asks
the session for a reply. When the reply comes, the caller is told to stop. A caller that has got the session meanwhile has hung up, and never hears that.

At first a call counted on any connection. `MutatedInputTest` garbled a message of the session itself into one, and a sole process was stopped.

**Cost.** One small message for such a call. The second process serves for some 2 s and two round trips.

**What remains.** A second process that cannot reach the other hub is not noticed. To that hub it looks like a partition.

**Test.** `PeerTest.aSecondProcessOfTheHubThatIsDialedIsToldToStopOnceTheFirstHasReplied`.
