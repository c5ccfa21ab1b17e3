# An operator was given a customer's query for its own

Area: the hub.

**Found** by an independent test of tokens (`operator-gets-customers-query`). With an equal name and text, the operator's PUT was 200 and `query apply` said "unchanged". The final counted 50 of 560 records.

**Cause.** A repeat was recognized by text and settings. The owner's condition is only in the cut.

**Fix.** Two definitions are alike only if their owners are the same, or neither has a condition (`ReaderScope.readAlike`). The PUT is 409, or 403 with `replace`, and `query apply` says "differs".

**Cost.** None. **Test.** `ScopedTokenTest`.
