# An exact answer became degraded at equal coverage

Area: the hub.

**How it showed.** By reading, and then in `RatioCeilingsTest`, whose four cases all failed. The random one failed at the tenth of its 300 seeds. No seed of the simulator had shown it,
since coverage seldom stands still through two changes of a chain. No release had relative caps.

**Cause.** A [relative cap](../../decisions/relative-caps.md) is about the records that *its own chain* has not delivered. When the chain changed, the hub kept the cap but not what that chain had delivered,
and so could only keep it in a weaker sense. Two more gaps had the same root:

- A copy from the other hub brought its frames' names but not its relative caps. So `after` could give a degraded answer after an exact one.
- A revision left out an old chain that had named no group, although its caps still narrowed the answer.

**Options.**

- Compare each answer with the last before it is shown. That needs the last answer on disk to outlast a restart, and does nothing for `after`. It was not built.
- Keep what a cap *proves*, not the cap. This was chosen.

**The rule.** Before a chain's caps are dropped at equal coverage, `RatioCeilings` turns them into one ceiling for each group on `measure - factor * size`. That is a fact about the records, whoever
reports them. Ceilings are only ever combined by taking the least, they are stored and copied with the totals, and they go when new records come. Plain caps already worked that way.
The three scopes of a `RelativeCap` are gone.

**What went wrong.** The first version kept the ceilings when new records came without a status, as they do from a site that withholds nothing. `RelativeCapsTest` and seed 71012 each caught a missing row before it was merged.
