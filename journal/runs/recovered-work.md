# What was kept of the work that did not land

Area: tests and the lab.

The work after ace37b75 was refused for [one test that failed by chance](../bugs/0.3.0/folder-walk-meets-draft.md). Its commits were gone, and only their sum was left: 795 files. This round is for bugs, so its fixes were
wanted, and its features and speed work were not.

| option | verdict |
| --- | --- |
| Drop it all, and find the faults again | It had eleven traced faults, each with a test |
| Pick the fixes out, hunk by hunk | They share their files with renamed and split classes, so every pick would have been a new, untested change |
| **Commit the sum, and take out whatever has files of its own** | Chosen |

| | what | entry |
| --- | --- | --- |
| kept: fixes | open answers that fell; a final's only copy discarded; stalled finals; an edit that was called refused; a text that fails for every record; sites named too late | [answers-that-fell-at-one-hub](../bugs/0.3.0/answers-that-fell-at-one-hub.md), [causes-of-failing-seeds](causes-of-failing-seeds.md), [refusal-during-a-vote](../bugs/0.3.0/refusal-during-a-vote.md), [more-questions](../decisions/more-questions.md) |
| kept: for a time limit | the election after a leader's process ends; shorter holds in a flood | [upgrades](../decisions/upgrades.md), [fresh-in-a-flood](../bugs/0.3.0/fresh-in-a-flood.md) |
| kept: no change of behaviour | class names, comments, the manual, the console's pictures | [class-names](../class-names.md) |
| kept: it shares its files with those renamings | panes that panels share; a pause that ends a round of reports; the lookup of keys by hash; the console's list of many sites | [dashboard-speed](../decisions/dashboard-speed.md), [operators-bytes-again](../decisions/operators-bytes-again.md) |
| taken out | PostgreSQL's functions, DISTINCT ON, `any_value`, picking subqueries, SEMI and ANTI joins, and the further hints in refusals | [more-questions](../decisions/more-questions.md) |
| taken out | the ports' warm-up | [dashboard-speed](../decisions/dashboard-speed.md) |
| taken out | tails that windows share | [shared-tails](../decisions/shared-tails.md) |
| taken out | cells that are coded as the sum of two others; a top list's unwatched histograms | [mixed-releases-lose-sites](../bugs/0.3.0/mixed-releases-lose-sites.md) |

The commit after ace37b75 has the code of all of it. Figures in those entries, and in [three-versions](three-versions.md) and [sixty-sites-third-run](sixty-sites-third-run.md), may have been measured with it.
