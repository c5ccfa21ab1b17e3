package skycube.site.log.state;

import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What the site's leaders have learnt from the hubs that the fleet itself does not say. It is kept in the log, so that every
 * node knows it, also after an election or a restart.
 *
 * <pre>
 * regionsKnownThrough hasConflict [schemaConflict]
 * </pre>
 *
 * @param regionsKnownThrough the site's catalog has every change of region that holds from this time or an earlier one
 * @param schemaConflict why no hub could count the site's records, if a hub has shown another schema
 */
public record FleetNews(long regionsKnownThrough, Optional<String> schemaConflict) {
    public static final FleetNews NONE = new FleetNews(0, Optional.empty());

    /** All that either of the two says. */
    public FleetNews with(FleetNews later) {
        return new FleetNews(
                Math.max(regionsKnownThrough, later.regionsKnownThrough),
                later.schemaConflict.or(() -> schemaConflict));
    }

    void write(ByteWriter out) {
        out.varint(regionsKnownThrough).flag(schemaConflict.isPresent());
        schemaConflict.ifPresent(out::text);
    }

    static FleetNews read(ByteReader in) {
        return new FleetNews(in.varint(), in.flag() ? Optional.of(in.text()) : Optional.empty());
    }
}
