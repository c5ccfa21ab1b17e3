package skycube.hub.answers.evaluating;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;

/**
 * All that an answer says of its sites, apart from its rows. That is most of the work on a small answer, and the plans that read the same sites
 * of one window share it by {@link SiteSummaries}. Any thread may use it.
 */
public final class SiteSummary {
    private final WindowSites sites;
    private final AnswerProvenance revision;
    private final AnswerCoverageList coverage;
    private final boolean isPressed;
    private final long cells;
    private volatile @Nullable String revisionText;

    /**
     * It reads the sites' totals, which must not change meanwhile.
     *
     * @param bundle see {@link AnswerProvenance#bundle}
     */
    public SiteSummary(PendingAnswer pending, WindowSites sites, long bundle) {
        this.sites = sites;
        List<SiteContribution> parts = sites.contributions();
        revision = AnswerProvenance.of(pending.window(), parts, pending.sharedPlan()::newestLossAt)
                .inBundle(bundle);
        coverage = new AnswerCoverageList(pending, sites, false);
        isPressed = parts.stream().anyMatch(SiteContribution::isPressed);
        cells = parts.stream().mapToLong(SiteSummary::cellsOf).sum();
    }

    WindowSites sites() {
        return sites;
    }

    AnswerProvenance revision() {
        return revision;
    }

    /** A race only costs a copy. */
    String revisionText() {
        String text = revisionText instanceof String known ? known : revision.text(sites.writtenOff());
        revisionText = text;
        return text;
    }

    /** That of an answer without roll-ups. */
    AnswerCoverageList coverage() {
        return coverage;
    }

    boolean isPressed() {
        return isPressed;
    }

    /** About how many of the sites' cells it takes to merge the whole window. */
    long cells() {
        return cells;
    }

    private static long cellsOf(SiteContribution site) {
        return site.siteTotals() instanceof SiteTotals totals ? totals.cells() / (site.withholds() ? 1 : 4) : 0;
    }
}
