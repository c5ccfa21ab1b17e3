# A rule fired at the start of each window

Area: alerts.

It followed from [one rule for upper limits](../../decisions/one-upper-limit-rule.md), which no longer takes a low ratio for one.

**How it showed.** Without GROUP BY, `count(*) FILTER (WHERE status < 500) / greatest(count(*), 1) < 0.9` is true of no records. Each window begins so, and healthy traffic paged.

**Fix.** An answer that has rows although none of its sites has had a record for it is judged only once it is complete. The first fix knew that only of sites whose window was open.
An independent test of alerts then got the page from an ended window, with the one site cut off that had the domain's traffic.

**Option not taken.** Calling such a rule an upper limit would make every one of its pages wait for the window's end.

**Cost.** While a site is missing, such a rule does not page for having no records.

**Tests.** `RuleStateTest.aRowThatIsTrueOfNoRecordsIsJudgedOnlyOnCompleteWindows`, and `RATIO_OF_NOTHING` in `PagesOfEachRuleTest`.
