package skycube.hub.ledger;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.SiteLocation;
import skycube.wire.Report.Withheld;

/**
 * One site's part in one window's answer.
 *
 * @param cutAt an open window had no other records at this time, by this hub's elapsed time
 * @param siteTotals null if the site has no records there, or the window is made of panes. They go on changing, unlike all the rest
 * @param isPressed whether the link, rather than the hub's wish, is why it withholds
 * @param records all of the window's, sent or not
 * @param silentProducers as the window's seals have recorded
 */
public record SiteContribution(
        SiteLocation place,
        long through,
        long cutAt,
        boolean slowed,
        @Nullable SiteTotals siteTotals,
        boolean isComplete,
        boolean withholds,
        boolean isPressed,
        long records,
        long late,
        int silentProducers) {
    public SiteContribution(SiteLocation place, long through, long cutAt, boolean slowed, @Nullable SiteTotals totals) {
        this(
                place,
                through,
                cutAt,
                slowed,
                totals,
                totals != null && totals.isComplete(),
                totals != null && totals.caps() != null,
                totals != null && totals.withheld() instanceof Withheld withheld && withheld.pressed(),
                totals == null ? 0 : totals.total(0),
                totals == null ? 0 : totals.late(),
                totals == null ? 0 : totals.silentProducers());
    }

    /** The site's part up to position 0, which is before every record. */
    public static SiteContribution atStartOfLog(SiteLocation place) {
        return new SiteContribution(place, 0, Now.LONG_AGO, false, null);
    }

    public String site() {
        return place.site();
    }

    public long @Nullable [] caps() {
        return siteTotals == null || !withholds ? null : siteTotals.caps();
    }
}
