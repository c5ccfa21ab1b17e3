package skycube.hub.links;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.history.LogProgressStore;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.PeerMessage.LogHeard;
import skycube.wire.PeerMessage.LogsHeard;
import skycube.wire.PeerMessage.PositionHeard;
import skycube.wire.PeerMessage.PositionsHeard;
import skycube.wire.Session;

/**
 * Tells the other hub how far this one has heard each site's log, and stores what the other says. A hub can then refuse
 * a restored log that lacks only what the other has counted, also after a restart and while the other is down.
 *
 * <pre>
 * 'o' site     {@link PeerLogProgress}
 * 'O' site     the position in it, which replaces the one above, so that a move does not write all epochs again
 * </pre>
 */
final class LogProgressExchange {
    private static final Logger LOG = LoggerFactory.getLogger(LogProgressExchange.class);
    private static final StoreTable LOGS = StoreTable.PEER_LOGS;
    private static final StoreTable POSITIONS = StoreTable.PEER_POSITIONS;

    /** A history of the most epochs takes some 25 kB, so those of a full fleet would not fit in one message. */
    private static final int LOGS_PER_MESSAGE = 100;

    private final Store store;
    private final LogProgressStore ownLogs;
    /** The maps are by site, and hold only sites of either hub's fleet. */
    private final Map<String, CountedLogPrefix> told = new HashMap<>();

    private final Map<String, CountedLogPrefix> said = new HashMap<>();
    private final Set<String> changed = new TreeSet<>();
    private @Nullable Session toldOn;

    LogProgressExchange(Store store, LogProgressStore ownLogs) {
        this.store = store;
        this.ownLogs = ownLogs;
    }

    PeerLogProgress stored(String site) {
        PeerLogProgress log = store.get(keyOf(LOGS, site)) instanceof byte[] bytes
                ? PeerLogProgress.read(new ByteReader(bytes))
                : PeerLogProgress.NONE;
        return store.get(keyOf(POSITIONS, site)) instanceof byte[] position
                ? log.at(new ByteReader(position).varint())
                : log;
    }

    /** Sends every log when a session begins, and afterwards only what has changed. */
    void tell(Session session, Collection<SiteReceiver> all, Collection<SiteReceiver> active, Now now) {
        boolean isNewSession = session != toldOn;
        if (isNewSession) {
            toldOn = session;
            told.clear();
        }
        var logs = new ArrayList<LogHeard>();
        var positions = new ArrayList<PositionHeard>();
        for (SiteReceiver receiver : isNewSession ? all : active) {
            String site = receiver.site().name();
            CountedLogPrefix known = ownLogs.of(site);
            CountedLogPrefix last = told.put(site, known);
            if (last == null || !last.at(known.position()).equals(known)) {
                logs.add(new LogHeard(site, known.history(), known.position(), known.lossEpoch()));
            } else if (known.position() > last.position() && !receiver.isRelayed()) {
                positions.add(new PositionHeard(site, known.position()));
            }
        }
        if (isNewSession || !logs.isEmpty()) {
            inMessages(logs).forEach(message -> session.send(message, now));
        }
        if (!positions.isEmpty()) {
            session.send(new PositionsHeard(positions), now);
        }
    }

    /** There is always at least one message, and only the last says that it is. */
    static List<LogsHeard> inMessages(List<LogHeard> logs) {
        var messages = new ArrayList<LogsHeard>();
        for (int from = 0; from == 0 || from < logs.size(); from += LOGS_PER_MESSAGE) {
            int to = Math.min(logs.size(), from + LOGS_PER_MESSAGE);
            messages.add(new LogsHeard(logs.subList(from, to), to == logs.size()));
        }
        return messages;
    }

    /** The new version may have a loss, or a site of which the other hub has already spoken. */
    void onFleet(List<String> sites) {
        changed.addAll(sites);
    }

    void onHeard(LogHeard log) {
        said.put(log.site(), new CountedLogPrefix(log.history(), log.position(), log.lossEpoch()));
        changed.add(log.site());
    }

    void onHeard(PositionHeard heard) {
        if (said.computeIfPresent(heard.site(), (_, log) -> log.at(heard.position())) != null) {
            changed.add(heard.site());
        }
    }

    /** Brings the receivers up to date with what has been heard. Returns whether it wrote anything, which the caller syncs. */
    boolean apply(SiteReceiverRegistry sites) {
        var changes = new ArrayList<Store.Change>();
        for (String site : changed) {
            sites.find(site).ifPresent(receiver -> apply(receiver, changes));
        }
        changed.clear();
        if (!changes.isEmpty()) {
            store.write(changes);
        }
        return !changes.isEmpty();
    }

    private void apply(SiteReceiver receiver, List<Store.Change> changes) {
        String site = receiver.site().name();
        CountedLogPrefix own = ownLogs.of(site);
        PeerLogProgress before = receiver.peerLog();
        PeerLogProgress next = before.updated(said.getOrDefault(site, CountedLogPrefix.NONE), own, receiver.site());
        receiver.onPeerLog(next, own);
        if (next.isUnresolved() && !before.isUnresolved()) {
            LOG.error(
                    "The hubs have counted different histories of the log of {}, so their final answers with that site"
                            + " can differ for the windows from {} until now. See \"Finals may differ\" in the runbook",
                    site,
                    Instant.ofEpochMilli(next.divergence().orElseThrow().start()));
        }
        long position = next.heard().position();
        if (!next.equals(before)) {
            changes.add(new Store.Put(
                    keyOf(POSITIONS, site), new ByteWriter().varint(position).toArray()));
        }
        if (!next.equals(before.at(position))) {
            var out = new ByteWriter();
            next.write(out);
            changes.add(new Store.Put(keyOf(LOGS, site), out.toArray()));
        }
    }

    private static byte[] keyOf(StoreTable table, String site) {
        return table.key().text(site).toArray();
    }
}
