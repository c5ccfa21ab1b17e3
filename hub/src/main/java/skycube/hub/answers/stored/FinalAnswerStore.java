package skycube.hub.answers.stored;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.ResultStore;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.sql.DiskBlockRows;
import skycube.sql.Plan;
import skycube.sql.Row;

/**
 * Final answers on disk, by plan and window. Part 0 is the heading and is written last, so an answer is there whole or
 * not at all. Safe for any thread.
 *
 * <pre>
 * key     'f', the hour of the window's end, plan, start, end, part
 * part 0  the heading of {@link FinalStorageFormat}
 * part n  its rows
 * part -1 what {@code ChangedWindowPolicy} has noted of the window, which thereby expires with the answer
 * part -2 followed by a query's id, and with no value: that query has given the window up
 * part -3 followed by a name and a number: a block of {@link DerivedResultStore}
 * </pre>
 */
public final class FinalAnswerStore {
    public static final long HOUR_MILLIS = 3_600_000;

    private static final StoreTable TABLE = StoreTable.FINALS;
    private static final int NOTE = -1;
    private static final int GIVEN_UP = -2;
    private static final int DERIVED = -3;

    private final Store store;
    private final FinalsExpiry expiry;
    private final DerivedResultStore derived = new DerivedResultStore(this);

    public FinalAnswerStore(Store store) {
        this.store = store;
        expiry = new FinalsExpiry(store);
    }

    /** No stored answer has a window that ends later.  */
    public long endOfLastHour() {
        return expiry.lastHour().map(hour -> (hour + 1) * HOUR_MILLIS).orElse(0L);
    }

    /** The start of the first hour whose answers are all still here. Of earlier hours, only those with a hold can be. */
    public Optional<Long> startOfFirstWholeHour() {
        return expiry.firstHourWithoutHold().map(hour -> hour * HOUR_MILLIS);
    }

    public boolean has(long plan, Span window) {
        return part(plan, window, 0) != null;
    }

    public byte @Nullable [] part(long plan, Span window, int part) {
        return store.get(key(plan, window, part));
    }

    public void putPart(long plan, Span window, int part, byte[] bytes) {

        expiry.write(hourOf(window), List.of(new Store.Put(key(plan, window, part), bytes)));
    }

    public byte @Nullable [] note(long plan, Span window) {
        return part(plan, window, NOTE);
    }

    public void putNote(long plan, Span window, byte[] note) {
        putPart(plan, window, NOTE, note);
    }

    public DerivedResultStore derived() {
        return derived;
    }

    byte @Nullable [] derivedBlock(ResultStore.Address address, int block) {
        return store.get(derivedKey(address, block));
    }

    /** Visits the blocks that lie beside that answer, each with the end of its key. */
    void scanDerived(long plan, Span window, BiConsumer<byte[], byte[]> visitor) {
        byte[] prefix = key(plan, window, DERIVED);
        store.scan(prefix, (key, block) -> visitor.accept(Arrays.copyOfRange(key, prefix.length, key.length), block));
    }

    void putDerivedBlock(ResultStore.Address address, int block, byte[] bytes) {
        expiry.write(hourOf(address.window()), List.of(new Store.Put(derivedKey(address, block), bytes)));
    }

    /** Notes that the query will never have that answer. A later query may fare better, as after a write-off. */
    public void putGivenUp(long plan, Span window, long query) {
        expiry.write(hourOf(window), List.of(new Store.Put(givenUpKey(plan, window, query), new byte[0])));
    }

    /**
     * Completes an answer from the other hub, and takes back every query's note that it will never have it. No hub makes a second final
     * of a claimed window while a query that may have shown the first is still there. It is one write, since a stored answer is not
     * copied again, and a note that outlasted it in a crash would stay for good.
     */
    public void putCopiedHeading(long plan, Span window, byte[] heading) {
        expiry.write(
                hourOf(window),
                List.of(new Store.Delete(key(plan, window, GIVEN_UP)), new Store.Put(key(plan, window, 0), heading)));
    }

    public boolean isGivenUp(long plan, Span window, long query) {
        return store.get(givenUpKey(plan, window, query)) != null;
    }

    /** Completes an answer, and syncs it. */
    public void putLastingHeading(long plan, Span window, byte[] heading) {
        putPart(plan, window, 0, heading);
        store.sync();
    }

    /** How many parts follow that heading. */
    public static int partsAfter(byte[] heading) {
        return FinalStorageFormat.Heading.read(heading).parts();
    }

    /** The version of the fleet that the answer with that heading was made under. */
    public static long fleetVersionOf(byte[] heading) {
        return FinalStorageFormat.Heading.read(heading).fleetVersion();
    }

    /** The sites that the answer with that heading covers. */
    public static List<String> sitesOf(byte[] heading) {
        return FinalStorageFormat.Heading.read(heading).sites().stream()
                .map(Coverage::site)
                .toList();
    }

    /** Deletes all that is stored of the windows that end after that time. */
    public void deleteEndingAfter(long time) {
        long hour = Math.floorDiv(time, HOUR_MILLIS);
        var changes = new ArrayList<Store.Change>();
        store.scan(prefixOf(hour).toArray(), (key, _) -> {
            if (windowIn(key).end() > time) {
                changes.add(new Store.Remove(key));
            }
        });
        while (expiry.firstHourFrom(hour + 1).orElse(null) instanceof Long later) {
            hour = later;
            changes.add(new Store.Delete(prefixOf(hour).toArray()));
        }
        store.write(changes);
    }

    /** Deletes all that is stored of those of the plan's windows that end at that time or later, and pass the test. */
    public void deleteWhere(long plan, long from, Predicate<Span> isToGo) {
        var changes = new ArrayList<Store.Change>();
        long next = Math.floorDiv(from, HOUR_MILLIS);
        while (expiry.firstHourFrom(next).orElse(null) instanceof Long hour) {
            store.scan(prefixOf(hour).fixed(plan).toArray(), (key, _) -> {
                if (isToGo.test(windowIn(key))) {
                    changes.add(new Store.Remove(key));
                }
            });
            next = hour + 1;
        }
        store.write(changes);
    }

    /** The parts of a whole answer, with the heading last. */
    public static List<Store.Change> encode(Plan plan, Answer answer, long fleetVersion) {
        var cutter = new FinalStorageFormat.Cutter();
        cutter.add(answer.rows(), 0, Integer.MAX_VALUE);
        var writer = new FinalStorageFormat.Writer(plan, answer.window());
        var changes = new ArrayList<Store.Change>();
        cutter.finish().forEach(part -> changes.add(writer.next(part)));
        changes.add(writer.heading(fleetVersion, DrainedSiteEntries.addTo(answer.sites(), answer.drained())));
        return changes;
    }

    public void put(Span window, List<Store.Change> encoded) {

        expiry.write(hourOf(window), encoded);
    }

    /** Call it before an answer is shown. After a crash the fleet may change before the window store has given it again. */
    public void sync() {
        store.sync();
    }

    /**
     * Its rows are read when they are asked for.
     *
     * @param writtenOff the window's sites that are written off by now. The answer names those that it does not cover.
     *     They are not stored, or each write-off would enlarge all later answers.
     */
    public Optional<Answer> get(Plan plan, Span window, List<String> writtenOff) {
        return Optional.ofNullable(part(plan.fingerprint(), window, 0))
                .map(heading -> answerOf(plan, window, heading, writtenOff, sites -> sites));
    }

    /** As {@link #get}, from the stored heading. The function may swap its sites for an equal list. */
    public Answer answerOf(
            Plan plan, Span window, byte[] stored, List<String> writtenOff, UnaryOperator<List<Coverage>> share) {
        FinalStorageFormat.Heading heading = FinalStorageFormat.Heading.read(stored, share);
        List<String> leftOut = writtenOff.stream()
                .filter(name ->
                        heading.sites().stream().noneMatch(site -> site.site().equals(name)))
                .toList();
        return new Answer(
                window,
                AnswerProvenance.ofFinal(window).text(),
                true,
                true,
                DrainedSiteEntries.coveredIn(heading.sites()),
                List.of(),
                leftOut,
                plan.outputs(),
                new StoredRows(plan, window, heading),
                null,
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                DrainedSiteEntries.drainedIn(heading.sites()));
    }

    /** No stored answer has a window that ends at that time or later, and before the time returned. */
    public OptionalLong firstEndFrom(long time) {
        return expiry.firstHourFrom(Math.floorDiv(time, HOUR_MILLIS)).stream()
                .mapToLong(hour -> Math.max(time, hour * HOUR_MILLIS))
                .findFirst();
    }

    /** Keeps that answer, or the one that will be made, until that time even if its window has expired. */
    public void hold(long plan, Span window, long until) {
        expiry.hold(hourOf(window), plan, until);
    }

    /** The starts of the hours in which held answers end: all of them, or those that have gained one since the last call. */
    public List<Long> takeHeldHours(boolean wantsAll) {
        return expiry.takeHeldHours(wantsAll).stream()
                .map(hour -> hour * HOUR_MILLIS)
                .toList();
    }

    /**
     * Deletes some of the answers whose windows ended more than that long before that time.
     *
     * @param neededUntil from the end of an hour and a plan, how long its answers must be held by the present retention
     */
    public void expire(long time, long retentionMillis, LongBinaryOperator neededUntil) {
        expiry.expire(
                Math.floorDiv(time - retentionMillis, HOUR_MILLIS),
                time,
                (hour, plan) -> neededUntil.applyAsLong((hour + 1) * HOUR_MILLIS, plan));
    }

    /** The keys of all answers whose windows end in that hour begin with this. */
    public static ByteWriter prefixOf(long hour) {
        return TABLE.key().fixed(hour);
    }

    private static long hourOf(Span window) {
        return Math.floorDiv(window.end(), HOUR_MILLIS);
    }

    private final class StoredRows implements DiskBlockRows {
        private final Plan plan;
        private final Span window;
        private final FinalStorageFormat.Heading heading;

        StoredRows(Plan plan, Span window, FinalStorageFormat.Heading heading) {
            this.plan = plan;
            this.window = window;
            this.heading = heading;
        }

        @Override
        public int count() {
            return heading.rows();
        }

        @Override
        public Optional<Plan> storedUnder() {
            return Optional.of(plan);
        }

        @Override
        public List<Row> portion(int offset, int limit) {
            int number = heading.partOf(offset);
            byte[] part = requireNonNull(part(plan.fingerprint(), window, 1 + number), "the answer has expired");
            List<Row> rows = FinalStorageFormat.decode(part, plan.outputs().size());
            int skipped = offset - heading.firstRowOf(number);
            if (rows.size() <= skipped) {
                throw new CorruptException("a final answer has fewer rows than its heading says");
            }
            return rows.stream().skip(skipped).limit(limit).toList();
        }
    }

    static byte[] key(long plan, Span window, int part) {
        return prefixOf(plan, window).fixed(part).toArray();
    }

    private static Span windowIn(byte[] key) {
        var in = new ByteReader(key);
        in.oneByte();
        in.fixed(); // hour
        in.fixed(); // plan
        return new Span(in.fixed(), in.fixed());
    }

    private static byte[] givenUpKey(long plan, Span window, long query) {
        return prefixOf(plan, window).fixed(GIVEN_UP).fixed(query).toArray();
    }

    static byte[] derivedKey(long plan, Span window, byte[] keyEnd) {
        return prefixOf(plan, window)
                .fixed(DERIVED)
                .raw(keyEnd, 0, keyEnd.length)
                .toArray();
    }

    private static byte[] derivedKey(ResultStore.Address address, int block) {
        return prefixOf(address.plan(), address.window())
                .fixed(DERIVED)
                .fixed(address.name())
                .fixed(block)
                .toArray();
    }

    private static ByteWriter prefixOf(long plan, Span window) {
        return prefixOf(hourOf(window)).fixed(plan).fixed(window.start()).fixed(window.end());
    }
}
