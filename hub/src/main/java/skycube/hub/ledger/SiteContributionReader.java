package skycube.hub.ledger;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.model.SiteNumbers;
import skycube.wire.FrameChainId;

/** Says what each site has delivered of one window. */
public final class SiteContributionReader {
    private final Span window;
    private final @Nullable WindowTotals windowTotals;
    private final ViewCoverage coverage;
    private final boolean wasCleared;
    private final SiteNumbers siteNumbers;
    private final LogProgressStore logs;

    SiteContributionReader(
            Span window,
            @Nullable WindowTotals windowTotals,
            ViewCoverage coverage,
            boolean wasCleared,
            SiteNumbers siteNumbers,
            LogProgressStore logs) {
        this.window = window;
        this.windowTotals = windowTotals;
        this.coverage = coverage;
        this.wasCleared = wasCleared;
        this.siteNumbers = siteNumbers;
        this.logs = logs;
    }

    /** Empty if the site has said nothing of that window. */
    public Optional<SiteContribution> contribution(SiteLocation place) {
        SiteTotals siteTotals = windowTotals == null ? null : windowTotals.siteTotals(place.site());
        if (siteTotals != null && siteTotals.isComplete()) {
            return Optional.of(new SiteContribution(place, siteTotals.sealedAt(), Now.LONG_AGO, false, siteTotals));
        }
        SiteViewCoverage marks = coverageOf(place.site());
        long through = marks.through(window);
        if (through < 0 || (siteTotals == null && wasCleared)) {
            return Optional.empty();
        }
        boolean isSlowed = marks.isSlowed(window, logs.heardSealOf(place.site()));
        return Optional.of(new SiteContribution(place, through, marks.cutAt(window), isSlowed, siteTotals));
    }

    /** Whether that chain will report the window, up to its seal, without being asked. */
    public boolean isFollowed(String site, FrameChainId chain) {
        return !wasCleared && coverageOf(site).isFollowed(chain, window);
    }

    private SiteViewCoverage coverageOf(String site) {
        return Objects.requireNonNullElse(coverage.of(siteNumbers.find(site)), SiteViewCoverage.NONE);
    }
}
