# A later page of a one-time question had its connection cut

Area: clients and tests.

**How it showed.** A client sent the question's body with each cursor, as the documents advise. About 3 in 100 requests on a kept connection failed, and
a large page was always cut if its body came 100 ms after its headers. The independent check of the clients found it.

**Cause.** A node that held the cursor's revision never read the body. The server closes a connection with unread content, and a body that
arrives after that resets it.

**Fix.** The body is read before the reply, which [comparing it with the cursor](cursor-at-another-window.md) needs too.

**Cost.** None.

**Test.** `CommandChecks.aCursorIsRefusedWithAnotherQuestion` fails unless the body is read.
