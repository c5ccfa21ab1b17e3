# Journal

Why Skycube is as it is. [The index](INDEX.md) lists every entry, and `bin/journal-index` writes it.

| folder | one entry for each |
| --- | --- |
| `decisions/` | key decision: the problem, the options with their numbers, what failed, and why one was chosen |
| `bugs/RELEASE/` | bug that was mended, or examined, for that release |
| `runs/` | measurement or check of the whole system, the failed ones too |

An entry begins with its title and a line such as `Area: the hub.` If a later entry has overturned it, that line goes on with `Replaced by` and a link.
Figures date from when the entry was written, mostly on a shared and busy machine; today's are in the [README](../README.md).
"The referee" is an outside harness that judged the system through its public interface. It is not in this repository.
Older entries use [older names of classes](class-names.md). [Leads that nobody has settled](open-leads.md) have a page of their own.

**The key decisions**

| decision | entries |
| --- | --- |
| Records stay at their site, and only totals cross. | [prior-art](decisions/prior-art.md) |
| A site withholds and gives a cap, and never approximates. | [facts](decisions/facts.md), [top-k](decisions/top-k.md), [relative-caps](decisions/relative-caps.md) |
| Counts are coded against what both ends expect. | [codec](decisions/codec.md), [codec-speed](decisions/codec-speed.md) |
| A frame is built when the link can take it, and crosses once. | [link-controller](decisions/link-controller.md), [relay](decisions/relay.md) |
| No disk is trusted after a restart. | [site-log](decisions/site-log.md), [bad-disks](decisions/bad-disks.md) |
| Finals wait for silent producers, and for a quorum of the sites. | [silent-producer-moves-totals](decisions/silent-producer-moves-totals.md), [claims](decisions/claims.md) |
| A hub merges on arrival and sweeps nothing, and a flood's tail goes beside the chain. | [numbered-postings](decisions/numbered-postings.md), [agenda](decisions/agenda.md), [tail-pages](decisions/tail-pages.md) |
| DuckDB runs the SQL above the totals. | [outer-sql](decisions/outer-sql.md) |
| The protocol runs on a simulated clock too, and is checked from outside. | [simulator](decisions/simulator.md), [independent-checks](runs/independent-checks.md) |
