package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.hub.Answer;
import skycube.hub.Answer.Coverage;
import skycube.hub.Store;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.Plain;

/**
 * Final answers on disk, by plan and window. Part 0 is the heading and is written last, so an answer is there whole or
 * not at all. Safe for any thread.
 *
 * <pre>
 * key     'f', the hour of the window's end, plan, start, end, part
 * part 0  the number of rows; the fleet's version; the sites (name, through, late, data loss)
 * part n  {@value #ROWS_IN_PART} rows, column after column, each value a tag and its bytes, under zstd
 * part -1 what {@link LossGate} has noted of the window, which thereby expires with the answer
 * part -2 followed by a query's id, and with no value: that query has given the window up
 * </pre>
 */
final class Finals {
    static final int ROWS_IN_PART = 2_048;

    private static final char TABLE = 'f';
    private static final int NOTE = -1;
    private static final int GIVEN_UP = -2;
    private static final long HOUR_MILLIS = 3_600_000;

    private final Store store;
    private final FinalsExpiry expiry;

    Finals(Store store) {
        this.store = store;
        expiry = new FinalsExpiry(store);
    }

    boolean has(long plan, Span window) {
        return part(plan, window, 0) != null;
    }

    byte @Nullable [] part(long plan, Span window, int part) {
        return store.get(key(plan, window, part));
    }

    void putPart(long plan, Span window, int part, byte[] bytes) {
        expiry.write(hourOf(window), new Store.Put(key(plan, window, part), bytes));
    }

    byte @Nullable [] note(long plan, Span window) {
        return part(plan, window, NOTE);
    }

    void putNote(long plan, Span window, byte[] note) {
        putPart(plan, window, NOTE, note);
    }

    /** Notes that the query will never have that answer. A later query may fare better, as after a write-off. */
    void putGivenUp(long plan, Span window, long query) {
        expiry.write(hourOf(window), new Store.Put(givenUpKey(plan, window, query), new byte[0]));
    }

    boolean isGivenUp(long plan, Span window, long query) {
        return store.get(givenUpKey(plan, window, query)) != null;
    }

    /** Completes an answer, and syncs it. */
    void putLastingHeading(long plan, Span window, byte[] heading) {
        putPart(plan, window, 0, heading);
        store.sync();
    }

    /** How many parts follow that heading. */
    static int partsAfter(byte[] heading) {
        return Math.ceilDiv(new ByteReader(heading).below(Integer.MAX_VALUE), ROWS_IN_PART);
    }

    /** The version of the fleet that the answer with that heading was made under. */
    static long fleetVersionOf(byte[] heading) {
        var in = new ByteReader(heading);
        in.varint();
        return in.varint();
    }

    /** The sites that the answer with that heading covers. */
    static List<String> sitesOf(byte[] heading) {
        var in = new ByteReader(heading);
        in.varint();
        in.varint();
        return readCoverage(in).stream().map(Coverage::site).toList();
    }

    private static List<Coverage> readCoverage(ByteReader in) {
        return in.list(() -> new Coverage(in.text(), in.varint(), true, in.varint(), Set.of(), in.flag()));
    }

    void deleteAll() {
        store.write(List.of(new Store.Delete(new byte[] {TABLE})));
    }

    /** The parts of a whole answer, with the heading last. */
    static List<Store.Change> encode(Plan plan, Answer answer, long fleetVersion) {
        var parts = new ArrayList<Store.Change>();
        for (int first = 0; first < answer.rows().count(); first += ROWS_IN_PART) {
            parts.add(new Store.Put(
                    key(plan.fingerprint(), answer.window(), 1 + first / ROWS_IN_PART),
                    partFrom(answer.rows(), first)));
        }
        byte[] heading = heading(answer.rows().count(), fleetVersion, answer.sites());
        parts.add(new Store.Put(key(plan.fingerprint(), answer.window(), 0), heading));
        return parts;
    }

    void put(Span window, List<Store.Change> encoded) {
        encoded.forEach(part -> expiry.write(hourOf(window), part));
    }

    /** Call it before an answer is shown. After a crash the fleet may change before the ledger has given it again. */
    void sync() {
        store.sync();
    }

    static byte[] heading(int rows, long fleetVersion, List<Coverage> sites) {
        var out = new ByteWriter().varint(rows).varint(fleetVersion);
        out.list(
                sites,
                site -> out.text(site.site())
                        .varint(site.through())
                        .varint(site.late())
                        .flag(site.dataLoss()));
        return out.toArray();
    }

    static byte[] partFrom(Rows rows, int first) {
        return encode(rows.page(first, ROWS_IN_PART));
    }

    /**
     * Its rows are read when they are asked for.
     *
     * @param writtenOff the window's sites that are written off by now. The answer names those that it does not cover.
     *     They are not stored, or each write-off would enlarge all later answers.
     */
    Optional<Answer> get(Plan plan, Span window, List<String> writtenOff) {
        return Optional.ofNullable(part(plan.fingerprint(), window, 0))
                .map(ByteReader::new)
                .map(in -> {
                    var rows = new StoredRows(plan, window, in.below(Integer.MAX_VALUE));
                    in.varint(); // the fleet's version
                    List<Coverage> sites = readCoverage(in);
                    return new Answer(
                            window,
                            Revision.ofFinal(window).text(),
                            true,
                            true,
                            sites,
                            List.of(),
                            writtenOff.stream()
                                    .filter(name -> sites.stream()
                                            .noneMatch(site -> site.site().equals(name)))
                                    .toList(),
                            plan.outputs(),
                            rows,
                            null,
                            List.of(),
                            List.of());
                });
    }

    /** No stored answer has a window that ends at that time or later, and before the time returned. */
    OptionalLong firstEndFrom(long time) {
        return expiry.firstHourFrom(Math.floorDiv(time, HOUR_MILLIS)).stream()
                .mapToLong(hour -> Math.max(time, hour * HOUR_MILLIS))
                .findFirst();
    }

    /** Keeps that answer, or the one that will be made, until that time even if its window has expired. */
    void hold(long plan, Span window, long until) {
        expiry.hold(hourOf(window), plan, until);
    }

    /** Deletes some of the answers whose windows ended more than that long before that time. */
    void expire(long time, long retentionMillis) {
        expiry.expire(Math.floorDiv(time - retentionMillis, HOUR_MILLIS), time);
    }

    /** The keys of all answers whose windows end in that hour begin with this. */
    static ByteWriter prefixOf(long hour) {
        return new ByteWriter().oneByte(TABLE).fixed(hour);
    }

    private static long hourOf(Span window) {
        return Math.floorDiv(window.end(), HOUR_MILLIS);
    }

    private final class StoredRows implements Rows {
        private final Plan plan;
        private final Span window;
        private final int count;

        StoredRows(Plan plan, Span window, int count) {
            this.plan = plan;
            this.window = window;
            this.count = count;
        }

        @Override
        public int count() {
            return count;
        }

        @Override
        public long memoryBytes() {
            return 0;
        }

        @Override
        public Optional<Plan> storedUnder() {
            return Optional.of(plan);
        }

        @Override
        public List<Row> page(int offset, int limit) {
            var page = new ArrayList<Row>();
            for (int next = offset; next < count && page.size() < limit; next = offset + page.size()) {
                byte[] part = requireNonNull(
                        part(plan.fingerprint(), window, 1 + next / ROWS_IN_PART), "the answer has expired");
                List<Row> rows = decode(part, plan.outputs().size());
                if (rows.size() <= next % ROWS_IN_PART) {
                    throw new CorruptException("a final answer has fewer rows than its heading says");
                }
                rows.stream()
                        .skip(next % ROWS_IN_PART)
                        .limit(limit - page.size())
                        .forEach(page::add);
            }
            return page;
        }
    }

    private static byte[] key(long plan, Span window, int part) {
        return prefixOf(plan, window).fixed(part).toArray();
    }

    private static byte[] givenUpKey(long plan, Span window, long query) {
        return prefixOf(plan, window).fixed(GIVEN_UP).fixed(query).toArray();
    }

    private static ByteWriter prefixOf(long plan, Span window) {
        return prefixOf(hourOf(window)).fixed(plan).fixed(window.start()).fixed(window.end());
    }

    private static byte[] encode(List<Row> rows) {
        var out = new ByteWriter().varint(rows.size());
        for (int column = 0; column < rows.getFirst().values().size(); column++) {
            for (Row row : rows) {
                switch (((Row.Exact) row.values().get(column)).value()) {
                    case null -> out.oneByte(0);
                    case String text -> out.oneByte(1).text(text);
                    case Long integer -> out.oneByte(2).signed(integer);
                    case Double real -> out.oneByte(3).varint(Long.reverseBytes(Double.doubleToLongBits(real)));
                    case Object huge -> out.oneByte(4).bytes(((BigInteger) huge).toByteArray());
                }
            }
        }
        return Plain.compress(out.toArray());
    }

    private static List<Row> decode(byte[] part, int columns) {
        var in = new ByteReader(Plain.decompress(part));
        var values = new Row.Value[in.below(ROWS_IN_PART + 1)][columns];
        for (int column = 0; column < columns; column++) {
            for (Row.Value[] row : values) {
                row[column] = new Row.Exact(
                        switch (in.below(5)) {
                            case 0 -> null;
                            case 1 -> in.text();
                            case 2 -> (Object) in.signed();
                            case 3 -> (Object) Double.longBitsToDouble(Long.reverseBytes(in.varint()));
                            default -> new BigInteger(in.bytes());
                        });
            }
        }
        return Arrays.stream(values).map(row -> new Row(List.of(row), false)).toList();
    }
}
