# Rules over answers fired for good on steady traffic

Area: alerts.

**Found by** an independent test of alerts, in `rule-over-answers-pages-on-steady-traffic` and `share-of-no-records-pages-over-answers`.

**How it showed.** `max(hits) > 3 * min(hits)` and three rules like it paged in each window, and no final had a row. So did `ok / greatest(hits, 1) < 0.9` for a quiet domain.

**Cause.** `QueryGrowth` let all of a source's windows grow together, although an open one begins at zero. It also took `FILTER (recent)` and `FILTER (NOT recent)` for one span.
And a rule waited for "no records" only while its whole window had none.

**Fix.** Across windows, only a linear sum and a maximum of totals are known to rise, and a maximum may do so at any pace. Anything else waits. `WindowSpans` tells spans apart by each expression that picks windows.
For each filter of its totals, a rule is also worked out as if no record had passed that filter (`EmptyVerdict`). If that makes it true, it waits. That holds for the records too, in both dialects.

**Cost.** Those rules page after their window's end. A few wait although they need not, such as `avg(errors) > 5` over answers. A floor on the filtered count makes a share page at once again.

**Tests.** The new rows of `DerivedCutTest` and `RuleTraitsTest`, and the rule `swing` of `RandomRulesTest`.
