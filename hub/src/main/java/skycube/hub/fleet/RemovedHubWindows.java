package skycube.hub.fleet;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * The windows of which a removed hub may have given other finals than the cluster has.
 *
 * @param after windows that end by this time are not touched by any change that the hub has learnt of since its removal
 * @param upTo when the hub learnt of its removal, and stopped answering
 */
record RemovedHubWindows(long after, long upTo) {
    private static final byte[] KEY = StoreTable.DOUBTFUL_FINALS.prefix();

    static Optional<RemovedHubWindows> read(Store store) {
        return Optional.ofNullable(store.get(KEY))
                .map(ByteReader::new)
                .map(in -> new RemovedHubWindows(in.signed(), in.signed()));
    }

    void write(Store store) {
        store.write(List.of(
                new Store.Put(KEY, new ByteWriter().signed(after).signed(upTo).toArray())));
    }

    RemovedHubWindows withChangeAfter(long time) {
        return new RemovedHubWindows(Math.min(after, time), upTo);
    }

    /** A sentence for an operator, unless there are no such windows. */
    Optional<String> describe() {
        return after >= upTo
                ? Optional.empty()
                : Optional.of(
                        ("The fleet's sites have changed without this hub, so finals that it gave for windows that end"
                                        + " after %s and by %s may differ from the cluster's. Read those again at the fleet's hub")
                                .formatted(Instant.ofEpochMilli(after), Instant.ofEpochMilli(upTo)));
    }
}
