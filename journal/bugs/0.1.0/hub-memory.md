# A flood put both hubs in a crash loop

Area: floods and overload.

**How it showed.** Two sites got 2 million new paths a minute each. With ORDER BY, HAVING, a LIMIT by an average, `site`
among the keys or a percentile, both hubs died of `OutOfMemoryError`, and again after each start. The independent check of
overload found it, and its heap dumps gave the cause.

**Cause.** Each plan and window keeps arrays as long as its board, in no budget. Only a plain listing could keep groups
off the board, and one other plan on its view forbade even that. The limit was for each board, not for their sum.

**Fix.**
- Every plan takes tails. `MergedRows` puts each lot through HAVING and LIMIT, and sorts what is left on disk.
- A full window raises all of a site's sieves, also the 0 of a low HAVING. Open windows have a pace that follows the heap.
- `BoardBudget` shares one limit among all large boards and their copies. `EvaluationBudget` bounds evaluations in bytes.
- A board that is too large to evaluate, as those of a hub in the crash loop are, is not evaluated. Its window is 503
  until its final answer has been merged on disk.
- Without a LIMIT, an answer lists at most 1,000 `_maybe` rows. `unlisted` covers the rest.

**Cost.** The link protocol has a new version, so all nodes must be upgraded together. In a flood, bounds are wider and
finals come later: they are merged one at a time. The cost to calm traffic was not measured.

**Tests.** `HubMemoryTest`, and in `AssemblerTest` `anyPlanGivesFromTailsWhatItGivesFromMemory`.

**Runs.** Hubs of 272 MB that the previous version had left in the crash loop came back on that heap. They were killed again
during the merge, and then gave the right finals of 2.6 million rows. On a machine that was overloaded several times over, no
hub died under 400 queries and a flood at two sites, but answers were up to 26 s stale, and 33 answers were
not final 270 s after the flood: the sites were still sending.

**What failed.** Tails and a shared limit alone were not enough under 400 queries: a board overshoots by a refresh or two
before the sites hear that it is full, and each of its plans copies that. Hence the pace and the second budget.
The independent attempt to break the fix then found that a plan with 17 aggregates became too large to evaluate before its
board was full, and so was 503 instead of degraded. A board is now full at half of that size too.
