# Streams and rules over answers lost finals after an edit of their source

Area: the hub.

**Found** by an independent test of the core (`stream-over-edited-source-skips-finals`).

**How it showed.** A hub heard late of an edit of the source. Its streams never sent three finals, and their `id` moved past them. In the simulator a rule's follower lost the same finals, so a rule that waits for complete windows would not have judged them.

**Cause.** The follower learned of a source's new definition up to 5 s late. Until then all the parts that it knew were finished, and it took each ended window that was not final for one that never would be.

**Fix.** It drops a window only if that window's own read has said that it is lost, and otherwise reads it again. It also notices any change of a definition along its chain at its next step.

**Cost.** One more read of a window whose source expires unnoticed.

**Test.** `DerivedQueriesTest.aStreamAndARuleGetEveryFinalAlthoughTheirHubHearsLateOfAnEditOfTheSource`.
