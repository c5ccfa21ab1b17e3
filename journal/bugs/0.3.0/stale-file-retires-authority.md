# Replacing the authority locked out a site that the file lacked

Area: security.

**Found** by an independent test of the operator's procedures.

**How it showed.** `authority add`, `use` and `retire` ran with a file from before a site was added. All exited with 0, and the site was missing from the answers.

**Cause.** The steps waited only for the file's nodes.

**Fix.** They first compare the file with a hub's status, and refuse if it lacks a hub, or a site that has not left, unless `--without` names it.

**Test.** The end of `GrowingFleetTest.aNewSiteWhoseFileLacksTheAddedColumnsKeepsThemFromItsFirstBatch`, which reuses that cluster.
