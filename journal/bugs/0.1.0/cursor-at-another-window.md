# A cursor gave its own rows at another window's address

Area: clients and tests.

**How it showed.** A cursor that was sent to another window of its query, or with another one-time question, got 200 and the rows of the
answer that it came from. A client that mixed up its cursors could take them for the window it had named. The independent check of the clients found it.

**Cause.** Only the query's name was compared with the cursor's revision.

**Fix.** The window's start is compared too. So are the span and the plan of a one-time question, if the request has a valid body. A mismatch is 400.

**Cost.** A one-time question's SQL is compiled again for each page.

**Tests.** `CommandChecks.aCursorIsRefusedAtAnotherWindow` and `aCursorIsRefusedWithAnotherQuestion`.
