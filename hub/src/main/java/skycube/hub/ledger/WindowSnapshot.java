package skycube.hub.ledger;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.NumberedKeySet;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.wire.FrameChainId;

/**
 * What the sites had delivered of one window at the last commit, which is synced. It copies nothing, so it refuses to be
 * read once the totals have changed again. Work that lasts longer takes what it needs first, as {@code BoundsMerger} does.
 */
public final class WindowSnapshot {
    private final SyncedWindows windows;
    private final Commit commit;
    private final Span window;
    private final @Nullable WindowTotals totals;
    private final CoverageTable table;
    private final ViewCoverage coverage;
    private final boolean wasCleared;

    WindowSnapshot(
            SyncedWindows windows,
            Commit commit,
            Span window,
            @Nullable WindowTotals totals,
            CoverageTable table,
            ViewCoverage coverage,
            boolean wasCleared) {
        this.windows = windows;
        this.commit = commit;
        this.window = window;
        this.totals = totals;
        this.table = table;
        this.coverage = coverage;
        this.wasCleared = wasCleared;
    }

    /** False if no site has sent any, which is also so for a window without records. */
    public boolean hasTotals() {
        return totals() != null;
    }

    /** The keys of all sites' groups. The caller must not add any. */
    public NumberedKeySet keys() {
        return totals() instanceof WindowTotals found ? found.keys() : new NumberedKeySet();
    }

    /** Each group counts once for each site that has it. */
    public long groupsOfAllSites() {
        return totals() instanceof WindowTotals found ? found.groupsOfAllSites() : 0;
    }

    /** The most groups that it can come to have, if each record that the sites' totals lack is one. */
    public long mostGroups() {
        return totals() instanceof WindowTotals found ? found.mostGroups() : 0;
    }

    /** How many sites have sealed it. */
    public int sealedSites() {
        return totals() instanceof WindowTotals found ? found.sealedSites() : 0;
    }

    /** Whether some site that has reported the window has yet to seal it. */
    public boolean isOpen() {
        return totals() instanceof WindowTotals found && found.isOpen();
    }

    /** Whether some site holds back part of it. */
    public boolean withholds() {
        return totals() instanceof WindowTotals found && found.withholds();
    }

    public @Nullable SiteTotals siteTotals(String site) {
        return totals() instanceof WindowTotals found ? found.siteTotals(site) : null;
    }

    /** Empty if the site has said nothing of that window. */
    public Optional<SiteContribution> contribution(SiteLocation place) {
        SiteTotals siteTotals = siteTotals(place.site());
        if (siteTotals != null && siteTotals.isComplete()) {
            return Optional.of(new SiteContribution(place, siteTotals.sealedAt(), Now.LONG_AGO, false, siteTotals));
        }
        SiteViewCoverage marks = coverageOf(place.site());
        long through = marks.through(window);
        if (through < 0 || (siteTotals == null && wasCleared)) {
            return Optional.empty();
        }
        boolean isSlowed = marks.isSlowed(window, table.heardSealOf(place.site()));
        return Optional.of(new SiteContribution(place, through, marks.cutAt(window), isSlowed, siteTotals));
    }

    /** Whether that chain will report the window, up to its seal, without being asked. */
    public boolean isFollowed(String site, FrameChainId chain) {
        requireCurrent();
        return !wasCleared && coverageOf(site).isFollowed(chain, window);
    }

    @Nullable
    WindowTotals totals() {
        requireCurrent();
        return totals;
    }

    private void requireCurrent() {
        if (!windows.isCurrent(commit)) {
            throw new IllegalStateException("the totals have changed since this snapshot of " + window + " was taken");
        }
    }

    private SiteViewCoverage coverageOf(String site) {
        return Objects.requireNonNullElse(coverage.of(windows.siteNumbers().find(site)), SiteViewCoverage.NONE);
    }
}
