# The roll-up refused a sum of CASE

Area: SQL.

**Found by** an independent test of the clients.

**How it showed.** Once its records had expired, `sum(CASE WHEN status = 200 THEN bytes ELSE 0 END)` was 410, while the same with FILTER was answered.

**Cause.** The sum is null if no record has a value. That was counted by one filter, with `bytes IS NOT NULL` inside an OR, which the roll-up cannot test.

**Fix.** The branches are counted one by one, and added up.

**Cost.** None. Each branch's sum had that count already.

**Test.** `FoldingTest.theRollUpAnswersTotalsOfAChoiceBetweenMeasures`.
