package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;

/**
 * Stores a hub's alerts, so that after a restart it goes on holding them and can end them at the Alertmanagers. Safe
 * for any thread, and no write waits for the disk.
 *
 * <pre>
 * key    {@link StoreTable#ALERT_RULES}, {@link StoreTable#ALERT_PAGES} or {@link StoreTable#ALERT_PROGRESS}; the owner, as text
 * value  the version, {@value #VERSION}; the {@link StoredRuleState}, each {@link FiredAlert}, or the {@linkplain RuleProgress#takeUnsaved progress}
 *        or else {@value #VERSION_WITH_DELIVERIES}; each {@link FiredAlert} {@linkplain AlertOutbox#takeUnsaved with its deliveries}. Pages are now written only so.
 * </pre>
 */
record AlertStore(Store store, GroupCommit commits) {
    private static final int VERSION = 1;
    private static final int VERSION_WITH_DELIVERIES = 2;
    private static final Logger LOG = LoggerFactory.getLogger(AlertStore.class);

    Optional<StoredRuleState> loadRule(String owner) {
        return Optional.ofNullable(store.get(key(StoreTable.ALERT_RULES, owner)))
                .flatMap(value -> decodeRule(owner, value));
    }

    /** The pages go first, since a group that is stored as resolved raises no page again. */
    synchronized void saveRule(String owner, byte[] state, AlertOutbox outbox, Runnable whenSaved) {
        List<Store.Change> changes = unsavedPages(outbox);
        changes.add(change(StoreTable.ALERT_RULES, owner, VERSION, state));
        commits.submit(changes, whenSaved);
    }

    void deleteRule(String owner) {
        commits.submit(
                Stream.of(StoreTable.ALERT_RULES, StoreTable.ALERT_PROGRESS)
                        .<Store.Change>map(table -> new Store.Delete(key(table, owner)))
                        .toList(),
                () -> {});
    }

    /** By owner. */
    Map<String, Long> loadProgress() {
        var progress = new TreeMap<String, Long>();
        store.scan(
                StoreTable.ALERT_PROGRESS.prefix(),
                (key, value) -> decode(ownerIn(key), value, VERSION, (_, in) -> in.signed())
                        .ifPresent(before -> progress.put(ownerIn(key), before)));
        return progress;
    }

    /** By the owner of each stored rule, {@linkplain StoredRuleState#resumesIn where its alerts go on}. */
    Map<String, OptionalLong> storedRules() {
        var owners = new TreeMap<String, OptionalLong>();
        store.scan(
                StoreTable.ALERT_RULES.prefix(),
                (key, value) -> owners.put(
                        ownerIn(key),
                        decodeRule(ownerIn(key), value)
                                .map(StoredRuleState::resumesIn)
                                .orElse(OptionalLong.empty())));
        return owners;
    }

    void loadPages(AlertOutbox outbox, Now now) {
        store.scan(
                StoreTable.ALERT_PAGES.prefix(),
                (key, value) -> decode(ownerIn(key), value, VERSION_WITH_DELIVERIES, (version, in) -> {
                    outbox.restore(ownerIn(key), in, version == VERSION_WITH_DELIVERIES, now);
                    return in;
                }));
    }

    /** @param progress by owner. It is stored with the pages that have come of it */
    synchronized void savePages(AlertOutbox outbox, Map<String, Long> progress, Runnable whenSaved) {
        List<Store.Change> changes = unsavedPages(outbox);
        progress.forEach((owner, before) -> changes.add(change(
                StoreTable.ALERT_PROGRESS,
                owner,
                VERSION,
                new ByteWriter().signed(before).toArray())));
        commits.submit(changes, whenSaved);
    }

    /** The caller holds the lock until it has submitted them, so that no older version of them is written later. */
    private static List<Store.Change> unsavedPages(AlertOutbox outbox) {
        var changes = new ArrayList<Store.Change>();
        outbox.takeUnsaved()
                .forEach((owner, pages) ->
                        changes.add(change(StoreTable.ALERT_PAGES, owner, VERSION_WITH_DELIVERIES, pages)));
        return changes;
    }

    private static Optional<StoredRuleState> decodeRule(String owner, byte[] value) {
        return decode(owner, value, VERSION, (_, in) -> StoredRuleState.read(in));
    }

    /** All of it can be done without, so an entry that cannot be read does not stop the hub. */
    private static <T> Optional<T> decode(
            String owner, byte[] value, int newestVersion, BiFunction<Long, ByteReader, T> reader) {
        try {
            var in = new ByteReader(value);
            long version = in.varint();
            if (version < VERSION || version > newestVersion) {
                throw new CorruptException("it is of another version");
            }
            return Optional.of(reader.apply(version, in));
        } catch (CorruptException e) {
            LOG.warn("The stored alerts of {} are lost: {}", owner, e.getMessage());
            return Optional.empty();
        }
    }

    private static Store.Change change(StoreTable table, String owner, int version, byte[] body) {
        return body.length == 0
                ? new Store.Delete(key(table, owner))
                : new Store.Put(
                        key(table, owner),
                        new ByteWriter()
                                .varint(version)
                                .raw(body, 0, body.length)
                                .toArray());
    }

    private static byte[] key(StoreTable table, String owner) {
        return table.key().text(owner).toArray();
    }

    private static String ownerIn(byte[] key) {
        var in = new ByteReader(key);
        in.oneByte();
        return in.text();
    }
}
