package skycube.hub.answers.stored;

import static skycube.hub.answers.stored.FinalKeys.hourOf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.Store;
import skycube.sql.DiskBlockRows;
import skycube.sql.Plan;
import skycube.sql.Row;

/**
 * Final answers on disk, by plan and window. A final is written in parts. Part 0 is the heading and is written last, so an answer is there
 * whole or not at all. Later one write moves it into an {@link Archive}, from which every part reads the same. {@link FinalKeys} has the
 * keys. Safe for any thread.
 */
public final class FinalAnswerStore {
    public static final long HOUR_MILLIS = 3_600_000;

    private final Store store;
    private final FinalsExpiry expiry;
    private final SiteLists siteLists;
    private final Archives archives;
    private final DerivedResultStore derived;
    private final long archiveBytes;
    private volatile boolean writesArchives;

    public FinalAnswerStore(Store store) {
        this(store, HubCapacity.USUAL);
    }

    public FinalAnswerStore(Store store, HubCapacity capacity) {
        this.store = store;
        expiry = new FinalsExpiry(store);
        siteLists = new SiteLists(store);
        archiveBytes = capacity.archiveBytes();
        archives = new Archives(store, archiveBytes);
        derived = new DerivedResultStore(store, this);
    }

    /** Until the fleet has confirmed {@code Feature.ARCHIVED_FINALS}, it writes only what the last release can read. */
    public void setWritesArchives(boolean isConfirmed) {
        writesArchives = isConfirmed;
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
        return store.get(FinalKeys.part(plan, window, FinalKeys.HEADING)) != null
                || archives.with(plan, window).isPresent();
    }

    /** That part as it was written. The archive is tried second, since a final moves only in that direction. */
    public byte @Nullable [] part(long plan, Span window, int part) {
        byte[] single = store.get(FinalKeys.part(plan, window, part));
        if (single != null) {
            return part == FinalKeys.HEADING ? siteLists.expand(hourOf(window), single) : single;
        }
        try {
            return archives.with(plan, window)
                    .map(archive -> archivedPart(archive, window, part))
                    .orElse(null);
        } catch (ExpiredFinalException _) {
            return null;
        }
    }

    public void putPart(long plan, Span window, int part, byte[] bytes) {
        put(window, List.of(new Store.Put(FinalKeys.part(plan, window, part), bytes)));
    }

    public byte @Nullable [] note(long plan, Span window) {
        return store.get(FinalKeys.part(plan, window, FinalKeys.NOTE));
    }

    public void putNote(long plan, Span window, byte[] note) {
        putPart(plan, window, FinalKeys.NOTE, note);
    }

    public DerivedResultStore derived() {
        return derived;
    }

    /** Notes that the query will never have that answer. A later query may fare better, as after a write-off. */
    public void putGivenUp(long plan, Span window, long query) {
        put(window, List.of(new Store.Put(givenUpKey(plan, window, query), new byte[0])));
    }

    /**
     * Completes an answer from the other hub, and takes back every query's note that it will never have it. No hub makes a second final
     * of a claimed window while a query that may have shown the first is still there. It is one write, since a stored answer is not
     * copied again, and a note that outlasted it in a crash would stay for good.
     */
    public void putCopiedHeading(long plan, Span window, byte[] heading) {
        put(
                window,
                List.of(
                        new Store.Delete(FinalKeys.part(plan, window, FinalKeys.GIVEN_UP)),
                        new Store.Put(FinalKeys.part(plan, window, FinalKeys.HEADING), heading)));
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
        synchronized (expiry) {
            for (OptionalLong plan = FinalKeys.planAfter(store, hour, OptionalLong.empty());
                    plan.isPresent();
                    plan = FinalKeys.planAfter(store, hour, plan)) {
                addDeletions(hour, plan.getAsLong(), window -> window.end() > time, changes);
                changes.add(new Store.Delete(
                        FinalKeys.ofDerivedArchives(hour, plan.getAsLong()).toArray()));
            }
            while (expiry.firstHourFrom(hour + 1).orElse(null) instanceof Long later) {
                hour = later;
                changes.add(new Store.Delete(FinalKeys.ofHour(hour).toArray()));
            }
            store.write(changes);
        }
    }

    /** Deletes all that is stored of those of the plan's windows that end at that time or later, and pass the test. */
    public void deleteWhere(long plan, long from, Predicate<Span> isToGo) {
        var changes = new ArrayList<Store.Change>();
        long next = Math.floorDiv(from, HOUR_MILLIS);
        synchronized (expiry) {
            while (expiry.firstHourFrom(next).orElse(null) instanceof Long hour) {
                addDeletions(hour, plan, isToGo, changes);
                next = hour + 1;
            }
            store.write(changes);
        }
    }

    private void addDeletions(long hour, long plan, Predicate<Span> isToGo, List<Store.Change> changes) {
        store.scan(FinalKeys.ofWindows(hour, plan), (key, _) -> {
            if (isToGo.test(FinalKeys.windowIn(key).orElseThrow().window())) {
                changes.add(new Store.Remove(key));
            }
        });
        changes.addAll(archives.deleting(hour, plan, isToGo));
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
        long hour = hourOf(window);
        synchronized (expiry) {
            expiry.write(hour, writesArchives ? siteLists.shorten(hour, encoded) : encoded);
        }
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
        return DerivedResultStore.finalOf(
                window,
                AnswerProvenance.ofFinal(window).text(),
                heading.sites(),
                leftOut,
                plan.outputs(),
                new StoredRows(plan, window, heading));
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

    /** Whether a hold keeps an hour before that time from being deleted as a whole. */
    public boolean hasHoldBefore(long time) {
        return expiry.firstHeldHour()
                .filter(hour -> (hour + 1) * HOUR_MILLIS <= time)
                .isPresent();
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
        return FinalKeys.ofHour(hour);
    }

    boolean writesArchives() {
        return writesArchives;
    }

    FinalsExpiry expiry() {
        return expiry;
    }

    Archives archives() {
        return archives;
    }

    SiteLists siteLists() {
        return siteLists;
    }

    /** @param keys the places of the group columns among the outputs */
    ArchiveDraft newDraft(int outputs, List<Integer> keys) {
        return new ArchiveDraft(outputs, keys, archiveBytes);
    }

    byte[] expand(Archive archive, Archive.ShortHeading heading) {
        return ExpiredFinalException.unlessNull(
                siteLists.expand(archive.series().hour(), heading.bytes()));
    }

    /** The rows of that part, counted from 1, each with the plan's outputs. */
    List<@Nullable Object[]> valuesOf(Plan plan, Span window, FinalStorageFormat.Heading heading, int part) {
        byte[] single = store.get(FinalKeys.part(plan.fingerprint(), window, part));
        return single != null
                ? FinalStorageFormat.decode(single, plan.outputs().size())
                : archivedValues(
                        archives.with(plan.fingerprint(), window).orElseThrow(ExpiredFinalException::new),
                        window,
                        heading,
                        part);
    }

    private byte @Nullable [] archivedPart(Archive archive, Span window, int part) {
        Archive.ShortHeading stored = archive.headingOf(window);
        if (part == FinalKeys.HEADING) {
            return expand(archive, stored);
        }
        var heading = FinalStorageFormat.Heading.read(siteLists.withoutSites(stored.bytes()));
        return part < 0 || part > heading.parts()
                ? null
                : FinalStorageFormat.encode(new ArrayList<>(archivedValues(archive, window, heading, part)));
    }

    private List<@Nullable Object[]> archivedValues(
            Archive archive, Span window, FinalStorageFormat.Heading heading, int part) {
        return archives.allRows(archive)
                .of(window.start())
                .subList(heading.firstRowOf(part - 1), heading.endOf(part - 1));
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
            List<@Nullable Object[]> rows = valuesOf(plan, window, heading, 1 + number);
            int skipped = offset - heading.firstRowOf(number);
            if (rows.size() <= skipped) {
                throw new CorruptException("a final answer has fewer rows than its heading says");
            }
            return rows.stream()
                    .skip(skipped)
                    .limit(limit)
                    .map(values -> new Row(
                            Arrays.stream(values).<Row.Value>map(Row.Exact::new).toList(), false))
                    .toList();
        }
    }

    private static byte[] givenUpKey(long plan, Span window, long query) {
        return FinalKeys.ofPart(plan, window, FinalKeys.GIVEN_UP).fixed(query).toArray();
    }
}
