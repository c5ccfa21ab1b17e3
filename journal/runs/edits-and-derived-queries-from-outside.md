# Replacements, queries over answers and boards, tested from outside

Area: tests and the lab.

The question: do the documents' promises about these hold on real processes under faults? The tester wrote none of them. Each run had three sites and two hubs on three cores
of a busy machine, so no time limit was judged.

## The promises, and what the first runs showed

One run edited six queries every 4 to 16 s at either hub, changing SQL, window and slide. Meanwhile a site was away, the fleet was split, a hub was emptied or paused, both were killed, and one was killed
and then cut off amid `apply --replace` of 40 rules. It recorded 43,660 records, 120 edits (93 acknowledged), 583 finals, 1,015 reads and 3,274 events. A second run tried single cases.

| promise | result |
| --- | --- |
| finals equal a recount, leave no gap, and are the same at both hubs and by every route | held in the first run. **Broken** for a reader of an hourly source, edited while the fleet was split |
| an acknowledged edit holds from `replaced_from`, and a `latest` lookup follows uploads | held |
| a stream that resumes at either hub skips no final across edits, and no answer regresses | held |
| an open answer has the records up to `through` | **broken** once, for a query over answers at a hub that had been cut off |
| a firing page goes on through changes of window, slide, `for` and source, and through every fault | held for 42 rules. A rule on low traffic over answers never paged while a site was away |
| Parquet exports and `answers.NAME` have all finals of all definitions | held |
| a longer `keep` saves earlier finals through restarts and an emptied hub | held, for a reader too |
| PUT, replace and DELETE that race while the hubs are apart end alike at both | held in 12 races |
| a query cannot read itself, and a token with a condition reads and replaces only its own | held |
| a dry run says what would change | **broken**: it passed a cycle, and an edit that drops a column which is read |
| an acknowledged board outlives every fault | held for 27 writes |

A rule whose window goes from ten minutes to 5 s fires until its last long window ends. The manual now says so.

## The faults and their cures

Reading the code after the first run gave the others. Each has a simulated test that failed before.

| fault | cure |
| --- | --- |
| A hub that heard only a site without the edit made a reader's final under the old definition, since such finals needed no claim. | They need one. A read waits up to 2 s for it, and usually the source's claim serves. |
| An edit that shortens a *source's* windows changed its readers' finals. | A source's proposal holds back its readers, and their finals count when it is decided. |
| A hub that had been down withdrew a reader's edit that the other had confirmed, since it went by the time. | It stores how far its finals depend on each query (`DerivedFinalClaims`). |
| An emptied hub withdrew what the proposer had confirmed. | A hub that may have lost its disk decides nothing. The other decides alone, and reads every site before it withdraws. |
| A hub confirmed a proposal over finals that its emptied proposer had since made. | It trusts only its own finals if it hears a proposer that has lost no disk. |
| `through` was a site's furthest in any window. | It is the least of the open ones. |
| A dry run skipped the check of sources and readers. | It makes that check. |

No single `through` is exact for windows at different positions. Giving only lower bounds would be, but would leave every ratio undecided for a whole backfill, and so lose pages.
Waiting, as for panes, would too. So `through` is now a floor. What is left: a window that has nothing of a site does not lower it, since it must not fall. The site is then `missing`.

After the cures, another run had a split, an emptied hub, a site away and killed, a hub cut off amid a bulk replace, the hubs apart and a hub killed: 44,960 records, 145 edits, 696 finals and 1,079 reads.
No answer lacked a covered record, and all else held. Six open answers over answers had records beyond `through`, three of them with no site missing: the hub revises each window of the source at its own moment.
The old rule is not exact without a fault either, and then claims records that are not there. Both limits have a `@KnownBug` test.
The split that gave two finals gave one on real processes. Twelve new seeds of `simulate --edits` and four with `--operators` passed; no more fitted the time.

## The judge of queries over answers

It read the source before each answer, which refreshed the cache that it was to judge. Now it first judges an answer by what a stream of the source has shown. The planted cache
that overlooks two changes fails seed 3 of the first three. Those seeds still run no rule.

## Second reading of changed tests

| change | as strict as before? |
| --- | --- |
| `OuterSqlJudge.checkNoRegress` | Yes. It groups rows by the same key, and applies the same test to each. |
| `CatalogQuorumTest`'s loss hooks | Yes. They also drop the new message that carries entries, without which they would lose nothing. |
| `SimulatedSqlClient.read` | Yes. It takes the window's definition, which is the only one of a query that was never replaced. |
| the operator sees the edited query's stuck windows (seed 200008) | Yes. It acts only for a window that ends by a write-off, as for every other query, and the check for finals is unchanged. A wrong wait for that site before its write-off would be excused, as it always was. |
