# A hub stopped while many sites came into reach

Area: the hub.

**Found** by [a test of the console](../../runs/console-test.md) with 300 light sites on five busy cores, where links often fell silent for seconds. One hub stopped with
`Comparison method violates its general contract!` in `ClaimFrontierBuilder`. Release 0.3.0 has the same code. No answer was wrong, but both hubs can meet it when a large fleet returns at once.

**Cause.** A claim names the five sites that are furthest behind, and the sort asked in each comparison whether a site was in reach. A link's own thread notes when it last heard its site, so
that can change in the middle of a hub's turn. Java's sort notices only with 32 items or more. The simulator has one thread and few sites, so it cannot find this.

**Fix.** Each site is ranked once for a claim. No other sort of the hub has a key that depends on when a link was heard. `ClaimFrontierBuilderTest` brings 300 sites into reach while it sorts.
