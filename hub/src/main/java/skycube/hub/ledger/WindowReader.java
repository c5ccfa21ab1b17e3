package skycube.hub.ledger;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.cube.Span;
import skycube.wire.Chain;

/** Says what each site has delivered of one window. */
public final class WindowReader {
    private final Span window;
    private final @Nullable WindowTotals windowTotals;
    private final Map<String, CoverageTracker> coverage;
    private final boolean wasCleared;
    private final KnownLogs logs;

    WindowReader(
            Span window,
            @Nullable WindowTotals windowTotals,
            Map<String, CoverageTracker> coverage,
            boolean wasCleared,
            KnownLogs logs) {
        this.window = window;
        this.windowTotals = windowTotals;
        this.coverage = coverage;
        this.wasCleared = wasCleared;
        this.logs = logs;
    }

    /** Empty if the site has said nothing of that window. */
    public Optional<SiteContribution> contribution(Place place) {
        SiteTotals siteTotals = windowTotals == null ? null : windowTotals.siteTotals(place.site());
        if (siteTotals != null && siteTotals.isComplete()) {
            return Optional.of(new SiteContribution(place, siteTotals.sealedAt(), Now.LONG_AGO, false, siteTotals));
        }
        CoverageTracker marks = coverage.get(place.site());
        if (marks == null || (siteTotals == null && wasCleared)) {
            return Optional.empty();
        }
        OptionalLong through = marks.through(window);
        return through.isEmpty()
                ? Optional.empty()
                : Optional.of(new SiteContribution(
                        place,
                        through.getAsLong(),
                        marks.cutAt(window),
                        marks.isSlowed(window, logs.heardSealOf(place.site())),
                        siteTotals));
    }

    /** Whether that chain will report the window, up to its seal, without being asked. */
    public boolean isFollowed(String site, Chain chain) {
        CoverageTracker marks = coverage.get(site);
        return marks != null && marks.isFollowed(chain, window) && !wasCleared;
    }
}
