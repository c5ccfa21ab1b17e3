# An edit left a sliding rule blind, or judged it on a few seconds

Area: alerts.

**Found by** an independent test of alerts on real processes.

**How it showed.** `sliding-query-made-a-rule-is-blind`: a query over two minutes gained `alert`, and paged after 115 s. `edited-sliding-rule-pages-falsely`: after its window grew, a blip of 7% paged against a limit of 30%.

**Cause.** The windows that had begun had a definition without `alert`, and were passed over. And `AnswerInbox` made the first window of a rhythm due at once, for the sake of young rules of 0.3.0.

**Fix.** A window from before a query became a rule is judged by its first rule, if SQL and length are the same. No sliding window is due before it lacks one slide at most. That also ends the false pages of a young rule of 0.3.0.
The windows that would end between the last old one and the first new one are asked as one-time questions.

**Cost.** Each hub asks up to 59 questions after such an edit, four at once at most. Those windows are judged at their ends, so a page can be a slide late.

**Tests.** `EditedRulesTest.aSlidingQueryThatBecomesARulePagesAtOnce`, `aNewSlidingWindowIsNotJudgedOnItsFirstSeconds` and `aLongerWindowIsJudgedOnItsWholeSpanBeforeItsFirstOneIsFull`.
