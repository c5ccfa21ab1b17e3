package skycube.hub.ledger;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.wire.Report.Withheld;

/**
 * One site's part in one window's answer.
 *
 * @param cutAt an open window had no other records at this time, by this hub's elapsed time
 * @param siteTotals null if the site has no records there
 */
public record SiteContribution(
        Place place,
        long through,
        long cutAt,
        boolean slowed,
        @Nullable SiteTotals siteTotals) {
    /** The site's part up to position 0, which is before every record. */
    public static SiteContribution atStartOfLog(Place place) {
        return new SiteContribution(place, 0, Now.LONG_AGO, false, null);
    }

    public String site() {
        return place.site();
    }

    public boolean isComplete() {
        return siteTotals != null && siteTotals.isComplete();
    }

    /** Whether the link, rather than the hub's wish, is why it withholds. */
    public boolean isPressed() {
        Withheld withheld = siteTotals == null ? null : siteTotals.withheld();
        return withheld != null && withheld.pressed();
    }

    public long @Nullable [] caps() {
        return siteTotals == null ? null : siteTotals.caps();
    }
}
