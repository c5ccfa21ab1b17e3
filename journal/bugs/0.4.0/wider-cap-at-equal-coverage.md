# A bound widened at equal coverage

Area: the hub.

**What was seen.** A [recorded history](../../runs/checks-of-takeovers-and-slides.md) killed a flooded site's leader six times, under a threshold rule with five-minute sliding windows.
After two of the kills, both hubs showed two revisions with the same coverage, of which the second was wider in 368 rows: a count of 98 to 161 became 98 to 167. Both held the truth, but a revision may not regress.

**The cause.** The new chain's first two frames stood at one position, and the second had the wider cap. Probably the first had the bounds of a load that was under way, and the second the summed caps of the slides that
waited to be merged; that side was not traced. At equal coverage the hub kept the tighter cap for groups that it had never heard of, and all relative caps. For a group that it knew, it used the last status alone.

**The cure.** `SiteUpperBounds` keeps the tighter of the two caps for those too. Within a chain and at one position a group's withheld totals only fall, so the earlier cap still holds. `SiteTotalsTest` fails without it.
The hub is the place for this, since the promise then rests on no site's order of work.

**What remains.** A hub of 0.3.0 has the fault, and can show it while it follows a site of this release.
