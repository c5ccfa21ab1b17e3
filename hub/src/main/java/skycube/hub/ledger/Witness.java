package skycube.hub.ledger;

import org.jspecify.annotations.Nullable;
import skycube.cube.Place;

/**
 * One site's part in one window's answer.
 *
 * @param sheet null if the site has no records there
 */
public record Witness(
        Place place, long through, boolean slowed, @Nullable Sheet sheet) {
    public String site() {
        return place.site();
    }

    public boolean isComplete() {
        return sheet != null && sheet.isComplete();
    }

    public long @Nullable [] caps() {
        return sheet == null ? null : sheet.caps();
    }
}
