# Quick edits of one query stalled both hubs, and skipped the quotas

Area: floods and overload.

**Found** by independent tests of tokens (`customers-edits-stall-hubs`, `edit-skips-link-quota`). After about 400 edits of `keep`, the operator's reads took 12 to 20 s. An edit with equal SQL was taken from a token at seven times its `--max-link-bytes`.

**Cause.** Each period had its own list of all later changes of `keep`, and each change of the catalog hashed them all. Nothing limited edits. And equal SQL was taken for a repeated request.

**Fix.** All periods share one `LaterKeeps`, which is compared by a digest and knows its longest. A query takes 100 edits in ten minutes, and under `--max-queries` has four definitions with open windows at most. A repeat is a request with all settings equal (`QueryRequest.repeats`).
Deleting definitions without a window was not done: such a one may have raised `keep` for the older finals. So an edit still costs time in proportion to the definitions that are kept.

**Cost.** Further edits are 429 for a while. In the script, 100 edits were taken and 30,135 refused, and the slowest read took 0.7 s.

**Tests.** `ManyEditsTest`, `ScopedTokenTest`.
