package skycube.hub.ledger;

import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Place;
import skycube.wire.Report.Withheld;

/**
 * One site's part in one window's answer.
 *
 * @param cutAt an open window had no other records at this time, by this hub's elapsed time
 * @param sheet null if the site has no records there
 */
public record SiteContribution(
        Place place,
        long through,
        long cutAt,
        boolean slowed,
        @Nullable SiteTotals sheet) {
    /** The site's part up to position 0, which is before every record. */
    public static SiteContribution atStartOfLog(Place place) {
        return new SiteContribution(place, 0, Now.LONG_AGO, false, null);
    }

    public String site() {
        return place.site();
    }

    public boolean isComplete() {
        return sheet != null && sheet.isComplete();
    }

    /** Whether the link, rather than the hub's wish, is why it withholds. */
    public boolean isPressed() {
        Withheld withheld = sheet == null ? null : sheet.withheld();
        return withheld != null && withheld.pressed();
    }

    public Tail tail() {
        return sheet == null ? Tail.NONE : sheet.tail();
    }

    /** Whether its totals in memory and its tail together have every record of the sealed window. */
    public boolean hasSentAll() {
        return isComplete() && (caps() == null || tail().isWhole());
    }

    public long @Nullable [] caps() {
        return sheet == null ? null : sheet.caps();
    }
}
