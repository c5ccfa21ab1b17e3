# A running query's own definition was refused after a column was added

Area: SQL.

**Found** by an independent test of the operator's tools (`added-column-refuses-repeated-put`). A new column had the name of an alias in GROUP BY, and the repeated PUT was 400.

**Cause.** The rules for new texts were applied before anybody looked whether the query had that text already. A customer's text met them a second time, with its condition added.

**Fix.** They do not apply to the text that the query has.

**Cost.** None.

**Test.** `LookupRenewalTest`.
