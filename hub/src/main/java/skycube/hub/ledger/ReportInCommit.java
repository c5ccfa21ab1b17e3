package skycube.hub.ledger;

import skycube.wire.Report;

/**
 * A report within a commit. It is first filed by site, to move the coverage, and then applied by view.
 *
 * @param step what it has done to the site's coverage
 */
record ReportInCommit(WindowStore.Arrival arrival, int site, Report report, SiteViewCoverage.Step step) {}
