# A question counted twice against its quota

Area: security.

**Found** by an independent test of tokens. With `--max-questions 4`, the third question with `domain IN (SELECT … LIMIT 2)` was 429.

**Cause.** Such a question asks the sites in two rounds, and `QuotaEnforcer` admitted each round.

**Fix.** It admits the first round, and adds the later ones' views to that question. It costs nothing.

**Test.** `QuotaEnforcerTest.aQuestionThatAsksTheSitesTwiceCountsOnce`.
