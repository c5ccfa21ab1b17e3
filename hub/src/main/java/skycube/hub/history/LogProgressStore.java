package skycube.hub.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.FleetSite;
import skycube.wire.FrameMessage;
import skycube.wire.LogHistory;

/** Stores how far the hub has heard each site's log, and how far the site had sealed it. */
public final class LogProgressStore {
    private static final StoreTable KNOWN_LOGS = StoreTable.KNOWN_LOGS;
    /** A known log's position is also stored alone, with its seal, so that a frame does not write all the log's epochs again. */
    private static final StoreTable POSITIONS = StoreTable.KNOWN_POSITIONS;

    private final Store store;
    private final Map<String, CountedLogPrefix> logs = new HashMap<>();
    private final Map<String, Long> seals = new HashMap<>();
    /** How far the histories had sealed whose loss was accepted. */
    private final Map<String, Long> lostSeals = new HashMap<>();

    /** Make it after the window store, which finishes any write that a crash interrupted. */
    public LogProgressStore(Store store) {
        this.store = store;
        store.scan(KNOWN_LOGS.prefix(), (_, value) -> {
            var in = new ByteReader(value);
            logs.put(in.text(), CountedLogPrefix.read(in));
        });
        store.scan(POSITIONS.prefix(), (_, value) -> {
            var in = new ByteReader(value);
            String site = in.text();
            logs.put(site, of(site).at(in.varint()));
            if (in.remaining() > 0) {
                seals.put(site, in.signed());
            }
            if (in.remaining() > 0) {
                lostSeals.put(site, in.signed());
            }
        });
    }

    public CountedLogPrefix of(String site) {
        return logs.getOrDefault(site, CountedLogPrefix.NONE);
    }

    /** How far the site had sealed by the last frame that is stored, or the greatest long if that is not known. */
    public long newestSealOf(String site) {
        return seals.getOrDefault(site, Long.MAX_VALUE);
    }

    /** How far the hub has heard the site seal in any history whose loss was accepted, or 0. */
    public long lostSealOf(String site) {
        return lostSeals.getOrDefault(site, 0L);
    }

    /** The site's newest accepted loss of data, if the hub still counts the history from before it. */
    public Optional<FleetSite.DataLoss> newLossOf(FleetSite site) {
        return site.losses().isEmpty()
                ? Optional.empty()
                : Optional.of(site.losses().getLast())
                        .filter(loss -> loss.epoch() != of(site.name()).lossEpoch());
    }

    /** Counts the history that begins with that loss from now on, and syncs that. Drop the site's totals first. */
    public void onLoss(String site, FleetSite.DataLoss loss) {
        lostSeals.merge(site, Math.min(newestSealOf(site), loss.log().newest().startMillis()), Math::max);
        store.write(know(site, CountedLogPrefix.after(loss)));
        store.sync();
    }

    /**
     * Returns the changes that must reach the disk in the same write as the frame's totals.
     *
     * @param history present in a chain's first frame
     */
    public List<Store.Change> onFrame(String site, Optional<LogHistory> history, FrameMessage.Progress progress) {
        seals.put(site, progress.sealedBefore());
        return know(site, of(site).advancedTo(history, progress.position()));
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
