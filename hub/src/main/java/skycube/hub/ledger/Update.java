package skycube.hub.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Partial;
import skycube.wire.Chain;
import skycube.wire.Report.Status;

/**
 * What one report says of one window.
 *
 * @param advances whether it covers more of the site's log than the hub's answers did, which makes old caps void
 */
record Update(
        String site,
        Chain chain,
        long frame,
        boolean advances,
        @Nullable Status status,
        List<Partial> blocks) {
    long cells() {
        return blocks.stream().mapToLong(Partial::size).sum();
    }

    /** About how large it is. */
    long bytes() {
        return blocks.stream().mapToLong(Partial::memoryBytes).sum()
                + (status == null ? 0 : 1_000L * status.splits().size());
    }
}
