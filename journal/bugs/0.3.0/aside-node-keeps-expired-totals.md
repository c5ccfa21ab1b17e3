# A node with a full disk kept expired totals, and never returned

Area: clients and tests.

**Found** by an independent test of storage.

**How it showed.** While a hub was down, retained totals filled the one smaller disk of a site, and that node stepped aside. The hub returned, and the other two deleted those totals.
Four hours later by the clocks, the node still had 72 MB of them, and was 503.

**Cause.** Totals expire by the log, and such a node takes no entries. It followed its peers only in deleting records.

**Fix.** A node's status also says how far its retained totals have expired. A node with a full disk deletes those, and does not copy them again. A node of 0.2.0 passes over the new field.

**Test.** `RetainedTotalsTest.aNodeThatTakesNoEntriesDeletesThoseThatHaveExpiredAtItsPeers` has the cube's part. The tester's script, on real disks, has the rest.
