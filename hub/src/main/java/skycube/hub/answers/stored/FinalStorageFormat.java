package skycube.hub.answers.stored;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.cube.columns.TaggedValues;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.Store;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.StatelessValueCodec;

/**
 * The stored form of a final answer: a heading, and the rows in parts. A part ends at {@value #MOST_ROWS} rows, or sooner
 * once its text has {@link Rows#PORTION_BYTES}. A merge also ends one with each range of keys.
 *
 * <pre>
 * heading  the number of rows; the fleet's version; the sites (name, through, late, and twice the silent producers
 *          plus 1 for a data loss); and only if some part has ended sooner, each part's number of rows
 * part     the number of rows, then column after column, of {@link TaggedValues}; under zstd
 * </pre>
 */
public final class FinalStorageFormat {
    /** In a site's marks, it says that a {@link AddedFieldStartTimes} follows. */
    private static final int HAS_KEPT_FROM = 1 << 30;

    static final int MOST_ROWS = 2_048;

    /** @param firstRows of each part; null if all but the last have {@link #MOST_ROWS} */
    record Heading(
            int rows,
            long fleetVersion,
            List<Coverage> sites,
            @Nullable IntList firstRows) {
        static Heading read(byte[] bytes) {
            return read(bytes, sites -> sites);
        }

        static Heading read(byte[] bytes, UnaryOperator<List<Coverage>> share) {
            var in = new ByteReader(bytes);
            int rows = in.below(Integer.MAX_VALUE);
            long fleetVersion = in.varint();
            List<Coverage> sites = share.apply(readSites(in));
            return new Heading(rows, fleetVersion, sites, in.remaining() == 0 ? null : readFirstRows(in));
        }

        int parts() {
            return firstRows == null ? Math.ceilDiv(rows, MOST_ROWS) : firstRows.size();
        }

        /** The part that has that row, counted from 0. */
        int partOf(int row) {
            if (firstRows == null) {
                return row / MOST_ROWS;
            }
            int found = Collections.binarySearch(firstRows, row);
            return found >= 0 ? found : -found - 2;
        }

        int firstRowOf(int part) {
            return firstRows == null ? part * MOST_ROWS : firstRows.getInt(part);
        }

        /** The place after the last row of that part. */
        int endOf(int part) {
            return part + 1 < parts() ? firstRowOf(part + 1) : rows;
        }

        private static IntList readFirstRows(ByteReader in) {
            var firstRows = new IntArrayList();
            for (int left = in.count(), row = 0; left > 0; left--) {
                firstRows.add(row);
                row += in.below(MOST_ROWS + 1);
            }
            return firstRows;
        }
    }

    /** Some rows in their stored form. */
    public record Part(int rows, byte[] bytes) {}

    /** Cuts rows into parts as they come. Any one thread at a time may use it. */
    public static final class Cutter {
        private final List<@Nullable Object[]> pending = new ArrayList<>();
        private final List<Part> made = new ArrayList<>();
        private long pendingBytes;
        private long madeBytes;
        private int rows;

        /** How many rows it has been given. */
        public int rows() {
            return rows;
        }

        /** The size of the parts that have yet to be taken. */
        public long bytes() {
            return madeBytes;
        }

        /** Adds the source's rows from that one on, and returns where it stopped: at the end, or after so many portions. */
        public int add(Rows source, int from, int portions) {
            int next = from;
            for (int left = portions; left > 0 && next < source.count(); left--) {
                List<Row> portion = source.portion(next, MOST_ROWS);
                portion.forEach(this::add);
                next += portion.size();
            }
            return next;
        }

        public void add(Row row) {
            rows = Math.incrementExact(rows);
            @Nullable Object[] values = new Object[row.values().size()];
            for (int column = 0; column < values.length; column++) {
                values[column] = ((Row.Exact) row.values().get(column)).value();
                pendingBytes += values[column] instanceof String text ? text.length() : 0;
            }
            pending.add(values);
            if (pending.size() == MOST_ROWS || pendingBytes >= Rows.PORTION_BYTES) {
                endPart();
            }
        }

        /** The parts that have ended since the last call. */
        public List<Part> take() {
            List<Part> taken = List.copyOf(made);
            made.clear();
            madeBytes = 0;
            return taken;
        }

        /** The same, after the last row. */
        public List<Part> finish() {
            if (!pending.isEmpty()) {
                endPart();
            }
            return take();
        }

        private void endPart() {
            made.add(new Part(pending.size(), encode(pending)));
            madeBytes += made.getLast().bytes.length;
            pending.clear();
            pendingBytes = 0;
        }
    }

    /** Numbers the parts of one answer, and makes its heading. */
    public static final class Writer {
        private final long plan;
        private final Span window;
        private final IntList sizes = new IntArrayList();
        private int rows;

        public Writer(Plan plan, Span window) {
            this.plan = plan.fingerprint();
            this.window = window;
        }

        public Store.Change next(Part part) {
            rows = Math.addExact(rows, part.rows);
            sizes.add(part.rows);
            return new Store.Put(FinalKeys.part(plan, window, sizes.size()), part.bytes);
        }

        /** It must be stored after all the parts. */
        public Store.Change heading(long fleetVersion, List<Coverage> sites) {
            ByteWriter out = beginHeading(rows, fleetVersion, sites);
            if (sizes.intStream().limit(Math.max(0, sizes.size() - 1)).anyMatch(size -> size != MOST_ROWS)) {
                out.list(sizes, size -> out.varint(size));
            }
            return new Store.Put(FinalKeys.part(plan, window, FinalKeys.HEADING), out.toArray());
        }
    }

    private FinalStorageFormat() {}

    /** That is the whole heading, unless some part has ended early. */
    public static ByteWriter beginHeading(int rows, long fleetVersion, List<Coverage> sites) {
        var out = new ByteWriter().varint(rows).varint(fleetVersion);
        return out.list(sites, site -> writeSite(site, out));
    }

    /** A heading without rows. */
    static byte[] summaryOf(List<Coverage> sites) {
        return beginHeading(0, 0, sites).toArray();
    }

    static List<Coverage> readSites(ByteReader in) {
        return in.list(() -> readSite(in));
    }

    private static void writeSite(Coverage site, ByteWriter out) {
        out.text(site.site()).varint(site.through()).varint(site.late());
        long marks = 2L * site.silentProducers() + (site.dataLoss() ? 1 : 0);
        if (site.keptFrom().isEmpty()) {
            out.varint(marks);
        } else {
            site.keptFrom().write(out.varint(marks + HAS_KEPT_FROM));
        }
    }

    private static Coverage readSite(ByteReader in) {
        String site = in.text();
        long through = in.varint();
        long late = in.varint();
        int marks = in.below(Integer.MAX_VALUE);
        AddedFieldStartTimes keptFrom =
                marks < HAS_KEPT_FROM ? AddedFieldStartTimes.NONE : AddedFieldStartTimes.read(in);
        return new Coverage(site, through, true, late, Set.of(), marks % 2 == 1, marks % HAS_KEPT_FROM / 2, keptFrom);
    }

    static List<@Nullable Object[]> decode(byte[] part, int columns) {
        var in = new ByteReader(StatelessValueCodec.decompress(part));
        @Nullable Object[][] rows = new Object[in.below(MOST_ROWS + 1)][columns];
        for (int column = 0; column < columns; column++) {
            for (@Nullable Object[] row : rows) {
                row[column] = TaggedValues.read(in);
            }
        }
        return Arrays.asList(rows);
    }

    static byte[] encode(List<@Nullable Object[]> rows) {
        var out = new ByteWriter().varint(rows.size());
        for (int column = 0; column < rows.getFirst().length; column++) {
            for (@Nullable Object[] row : rows) {
                TaggedValues.write(row[column], out);
            }
        }
        return StatelessValueCodec.compress(out.toArray());
    }
}
