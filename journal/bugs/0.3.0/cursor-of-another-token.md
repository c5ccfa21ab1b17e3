# A customer could read through an operator's cursor

Area: security.

**Found** by an independent test of tokens. A token with a condition that was handed an operator's cursor into an open answer got its rows, with other customers' domains.

**Cause.** `AnswerPages` checked only the cursors of finals, by asking for the answer again in the reader's name.

**Fix.** A token with a condition has pins of its own: their keys, also on the disk, end in a digest of its owner. Another's cursor so finds nothing, and that of a final is looked up in the reader's name.
A cursor's text is as before. A signature in it would have changed its form during an upgrade, and needed a secret that all nodes share.
Tokens without a condition may read every answer, and go on sharing pins.

**Cost.** A customer's cursor into an open answer is 410 after the restart that upgrades its node.

**Test.** `AnswerPagesTest.aTokenWithAConditionCanUseItsOwnCursorsAndNoOthers`.
