package skycube.hub.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import skycube.wire.Report;

/**
 * One site's reports within a commit. Each has left the processor's cache since it was decoded, so all that reads them is done by workers,
 * for different sites at the same time.
 */
final class SiteReportsInCommit {
    private final int site;
    private final List<WindowStore.Arrival> arrivals = new ArrayList<>(1);

    /** By report, the number of its view in the {@link CoverageTable}. */
    private final IntArrayList viewNumbers = new IntArrayList();

    private ReportInCommit[] filed = {};

    SiteReportsInCommit(int site) {
        this.site = site;
    }

    int site() {
        return site;
    }

    void add(WindowStore.Arrival arrival) {
        arrivals.add(arrival);
    }

    /** The views of its reports for which the table is not ready. */
    LongList newViews(CoverageTable table) {
        var views = new LongArrayList();
        for (WindowStore.Arrival arrival : arrivals) {
            for (Report report : arrival.frame().reports()) {
                if (table.of(report.view()).siteLimit() <= site) {
                    views.add(report.view());
                }
            }
        }
        return views;
    }

    /** Takes the reports in order. The table must be ready for the {@link #newViews}. */
    void moveCoverage(CoverageTable table) {
        filed = new ReportInCommit
                [arrivals.stream().mapToInt(one -> one.frame().reports().size()).sum()];
        viewNumbers.ensureCapacity(filed.length);
        for (WindowStore.Arrival arrival : arrivals) {
            var updater = new CoverageUpdater(arrival);
            for (Report report : arrival.frame().reports()) {
                ViewCoverage row = table.of(report.view());
                SiteViewCoverage.Step step =
                        updater.take(Objects.requireNonNullElse(row.of(site), SiteViewCoverage.NONE), report);
                table.set(row, site, step.after());
                filed[viewNumbers.size()] = new ReportInCommit(arrival, site, report, step);
                viewNumbers.add(row.number);
            }
        }
    }

    /** Gives each report with the number of its view, without reading it. Comes after {@link #moveCoverage}. */
    void forEach(ObjIntConsumer<ReportInCommit> visitor) {
        for (int index = 0; index < filed.length; index++) {
            visitor.accept(filed[index], viewNumbers.getInt(index));
        }
    }
}
