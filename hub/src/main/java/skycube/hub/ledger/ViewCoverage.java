package skycube.hub.ledger;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One view's row in the {@link CoverageTable}: the coverage of each site, by the site's number. */
final class ViewCoverage {
    final long view;
    final int number;

    /** Whether some site may have marks that it no longer reports. Only then is there anything to prune. */
    boolean hasUnreportedMarks;

    private @Nullable SiteViewCoverage[] bySite = {};

    ViewCoverage(long view, int number) {
        this.view = view;
        this.number = number;
    }

    /** Null if the site has said nothing of the view. */
    @Nullable
    SiteViewCoverage of(int site) {
        return site >= 0 && site < bySite.length ? bySite[site] : null;
    }

    /** No site with this number or a higher one has a coverage. */
    int siteLimit() {
        return bySite.length;
    }

    boolean isEmpty() {
        return Arrays.stream(bySite).allMatch(Objects::isNull);
    }

    void makeRoomFor(int site) {
        if (site >= bySite.length) {
            bySite = Arrays.copyOf(bySite, site + site / 4 + 4);
        }
    }

    /** It must have room for the site. Different sites may be set at the same time. */
    void set(int site, @Nullable SiteViewCoverage coverage) {
        bySite[site] = coverage;
        if (coverage != null && coverage.hasUnreportedMarks()) {
            hasUnreportedMarks = true;
        }
    }
}
