# A node could hang for good while it adopted a checkpoint

Area: ingest and the site's log.

**How it showed.** Once, in `WrongFolderTest`, a node stayed in gRPC's shutdown until the test gave up. The independent check of receipts saw
it. Every adoption of a checkpoint closes the log port that way.

**The cause.** A loop that closed a port while four peers were dialling it hung twice in 273 rounds. Each time one connection had finished its
handshake and was still open: gRPC's order to close had been lost around the end of the handshake. The shutdown waits for all connections,
and a peer keeps its own for ever.

**The fix.** `OpenConnections` notes each accepted connection, and closes its socket when the port closes. The port that serves only tunnels
on a full disk has the same cure, and with it the same bound on handshakes.

**The cost.** None that is known. Peers see a closed socket where they saw a notice, and dial again either way.

**The test.** `LogPortShutdownTest.thePortClosesThoughHandshakesAreJustEnding`. It cannot choose the moment, so without the fix it fails in most
runs, not in all.
