# A customer's query took over another's table of answers

Area: SQL.

**Found** by an independent test of tokens (`customers-name-takes-over-answers-table`). The operator read `Billing` as `answers.billing`. A customer added `billing`, and the same question summed 45 for 504.

**Cause.** Names were distinct by capitals, SQL ignores them, and the exact spelling won whoever owned it.

**Fix.** A new name that differs from another only in capitals is 409. An old catalog may have such a pair, and so may two hubs that add them at once. The exact spelling then still decides, unless it is a customer's query, read by somebody else, beside another owner's. That is an error which names both.
A reader's candidates are only the queries that it may read, so another's name no longer hides its own.

**Cost.** A query cannot be renamed by its capitals without deleting it first. An operator cannot read the customer's half of an old pair by SQL.

**Tests.** `AnswersTableNamesTest`, `ScopedTokenTest`.
