package skycube.hub.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.FleetSite;

/** Stores how far the hub has heard each site's log, and how far the site had sealed it. */
final class LogProgressStore {
    private static final StoreTable KNOWN_LOGS = StoreTable.KNOWN_LOGS;
    /** A known log's position is also stored alone, with its seal, so that a frame does not write all the log's epochs again. */
    private static final StoreTable POSITIONS = StoreTable.KNOWN_POSITIONS;

    private final Map<String, CountedLogPrefix> logs = new HashMap<>();
    private final Map<String, Long> seals = new HashMap<>();
    /** Those that were on disk at the start. An earlier release stored none. */
    private final Map<String, Long> storedSeals = new HashMap<>();
    /** How far the histories had sealed whose loss was accepted. */
    private final Map<String, Long> lostSeals = new HashMap<>();

    LogProgressStore(Store store) {
        store.scan(KNOWN_LOGS.prefix(), (_, value) -> {
            var in = new ByteReader(value);
            logs.put(in.text(), CountedLogPrefix.read(in));
        });
        store.scan(POSITIONS.prefix(), (_, value) -> {
            var in = new ByteReader(value);
            String site = in.text();
            logs.put(site, of(site).at(in.varint()));
            if (in.remaining() > 0) {
                storedSeals.put(site, in.signed());
            }
            if (in.remaining() > 0) {
                lostSeals.put(site, in.signed());
            }
        });
    }

    CountedLogPrefix of(String site) {
        return logs.getOrDefault(site, CountedLogPrefix.NONE);
    }

    /** How far the site had sealed by the last frame that is stored, or the greatest long if that is not known. */
    long newestSealOf(String site) {
        return seals.getOrDefault(site, storedSeals.getOrDefault(site, Long.MAX_VALUE));
    }

    /** The same, but only by the frames since the hub started. */
    long heardSealOf(String site) {
        return seals.getOrDefault(site, Long.MAX_VALUE);
    }

    /** How far the hub has heard the site seal in any history whose loss was accepted, or 0. */
    long lostSealOf(String site) {
        return lostSeals.getOrDefault(site, 0L);
    }

    /** The history that was heard so far ended before the one of the loss began. Returns what must be written. */
    List<Store.Change> onLoss(String site, FleetSite.DataLoss loss) {
        lostSeals.merge(site, Math.min(newestSealOf(site), loss.log().newest().startMillis()), Math::max);
        return know(site, CountedLogPrefix.after(loss));
    }

    /** Returns what must be written. */
    List<Store.Change> onArrival(WindowStore.Arrival arrival) {
        seals.put(arrival.site(), arrival.progress().sealedBefore());
        return know(
                arrival.site(),
                of(arrival.site()).advancedTo(arrival.log(), arrival.progress().position()));
    }

    private List<Store.Change> know(String site, CountedLogPrefix log) {
        boolean hasOnlyMoved = of(site).at(log.position()).equals(log);
        logs.put(site, log);
        Store.Put position = putOfSite(
                POSITIONS,
                site,
                out -> out.varint(log.position()).signed(newestSealOf(site)).signed(lostSealOf(site)));
        return hasOnlyMoved ? List.of(position) : List.of(putOfSite(KNOWN_LOGS, site, log::write), position);
    }

    private static Store.Put putOfSite(StoreTable table, String site, Consumer<ByteWriter> value) {
        var out = new ByteWriter().text(site);
        value.accept(out);
        return new Store.Put(table.key().text(site).toArray(), out.toArray());
    }
}
