package skycube.hub.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One view's row in the {@link CoverageTable}: the coverage of each site, by the site's number. */
final class ViewCoverage {
    final long view;
    final int number;

    /** Whether some site may have marks that it no longer reports. Only then is there anything to prune. */
    boolean hasUnreportedMarks;

    private final List<SiteCoveragePages> sites;

    /** @param sites the table's own list */
    ViewCoverage(long view, int number, List<SiteCoveragePages> sites) {
        this.view = view;
        this.number = number;
        this.sites = sites;
    }

    /** Null if the site has said nothing of the view. */
    @Nullable
    SiteViewCoverage of(int site) {
        return site >= 0 && site < sites.size() ? sites.get(site).get(number) : null;
    }

    /** No site with this number or a higher one has a coverage. */
    int siteLimit() {
        return sites.size();
    }

    boolean isEmpty() {
        return sites.stream().allMatch(site -> site.get(number) == null);
    }
}
