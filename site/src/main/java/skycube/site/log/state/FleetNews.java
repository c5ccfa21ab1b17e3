package skycube.site.log.state;

import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What the site's leaders have learnt from the hubs that the fleet itself does not say. It is kept in the log, so that every
 * node knows it, also after an election or a restart.
 *
 * <pre>
 * regionsKnownThrough flags [schemaConflict] [checkedEpoch:8]      flags: 1 and 2 say which of the two follow
 * </pre>
 *
 * @param regionsKnownThrough the site's catalog has every change of region that holds from this time or an earlier one
 * @param schemaConflict why no hub could count the site's records, if a hub has shown another schema
 * @param checkedEpoch see {@link skycube.wire.Message.Origin#checkedEpoch}
 */
public record FleetNews(long regionsKnownThrough, Optional<String> schemaConflict, long checkedEpoch) {
    public static final FleetNews NONE = new FleetNews(0, Optional.empty(), 0);

    /** All that either of the two says. */
    public FleetNews with(FleetNews later) {
        return new FleetNews(
                Math.max(regionsKnownThrough, later.regionsKnownThrough),
                later.schemaConflict.or(() -> schemaConflict),
                later.checkedEpoch == 0 ? checkedEpoch : later.checkedEpoch);
    }

    void write(ByteWriter out) {
        out.varint(regionsKnownThrough).varint((schemaConflict.isPresent() ? 1 : 0) | (checkedEpoch == 0 ? 0 : 2));
        schemaConflict.ifPresent(out::text);
        if (checkedEpoch != 0) {
            out.fixed(checkedEpoch);
        }
    }

    static FleetNews read(ByteReader in) {
        long regionsKnownThrough = in.varint();
        int flags = in.below(4);
        return new FleetNews(
                regionsKnownThrough,
                (flags & 1) == 0 ? Optional.empty() : Optional.of(in.text()),
                (flags & 2) == 0 ? 0 : in.fixed());
    }
}
