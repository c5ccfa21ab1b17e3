package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skycube.wire.Report;

/** A report within a commit. It is first filed by site, to move the coverage, and then applied by view. */
final class ReportInCommit {
    final WindowStore.Arrival arrival;
    final int site;
    final Report report;
    final ViewCoverage row;
    private SiteViewCoverage.@Nullable Step step;

    ReportInCommit(WindowStore.Arrival arrival, int site, Report report, ViewCoverage row) {
        this.arrival = arrival;
        this.site = site;
        this.report = report;
        this.row = row;
    }

    /** Takes one site's reports in order. Different sites may do so at the same time. */
    @SuppressWarnings("ReferenceEquality")
    static void moveCoverage(List<ReportInCommit> reports, CoverageTable table) {
        CoverageUpdater updater = null;
        for (ReportInCommit filed : reports) {
            updater = updater != null && updater.arrival() == filed.arrival
                    ? updater
                    : new CoverageUpdater(filed.arrival);
            filed.step = updater.take(
                    Objects.requireNonNullElse(filed.row.of(filed.site), SiteViewCoverage.NONE), filed.report);
            table.set(filed.row, filed.site, filed.step.after());
        }
    }

    /** What it has done to the site's coverage. */
    SiteViewCoverage.Step step() {
        return requireNonNull(step);
    }
}
