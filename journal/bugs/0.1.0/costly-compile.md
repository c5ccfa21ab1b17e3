# One legal query froze both hubs

Area: floods and overload.

**How it showed.** A query had a `FILTER` with a list of 10,500 numbers, nested 36 deep, and compared its alias with 60 numbers in `HAVING`. Both hubs
were silent at `/health` for about 50 s, and other queries were as stale. The independent check of security found it.

**Cause.** Each use of the alias bound the `FILTER` again, in each of the compiler's two passes. And the normal form sorts every literal again at each
level above it. Hubs compile on the thread that answers.

**Fix.** `RecordFilters` brings each clause into normal form once for the whole compilation, and each call is bound once in a pass. The literals times
their depth may come to 100,000 in all, and more is refused with 422.

**Cost.** A new limit, in `docs/sql.md`. It holds only for new queries. A stored one that is over it is still answered, since an independent check
showed that its finals were otherwise out of reach after an upgrade. The normal form itself
is as it was, so no view changes.

**Tests.** `ConditionLimitsTest.literalsCountForEachLevelAboveThemInAllClausesTogether` and `aFilterIsCompiledOnceHoweverOftenItsAliasIsUsed`.

**Not taken.** A trial had the limit for each clause, so a dozen `FILTER`s could still cost a dozen times as much.
