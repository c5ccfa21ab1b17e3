package skycube.site.views;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.BinarySearch;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Span;
import skycube.cube.aggregate.EncodedTotals;
import skycube.site.FileCopies;

/**
 * The bytes of a pane file, which has the totals of some views for one sealed span. A view is in it whole or not at
 * all, as chunks that must be merged. Numbers are big-endian, and checksums are CRC-32C.
 *
 * <pre>
 * chunks     each its totals, then its values
 * directory  a row for each chunk, by rising view id. A view without records has one row of two empty parts.
 *              8 view id    8 offset    4 length of totals    4 their checksum    4 length of values    4 their checksum
 * footer     8 start    8 end    8 position of the span's seal, or -1 if it had expired    4 rows    4 version, 1
 *            4 "SKYP"    4 checksum of the directory and of the footer before it
 * </pre>
 *
 * Each part has its own checksum, so that reading one view of thousands costs that view's bytes only.
 *
 * <p>With {@link skycube.wire.Feature#PANE_BOUNDS}, a large chunk is followed by its {@link EncodedTotals.Bounds}: for each measure
 * 8 cap, 8 total. They are stored as the totals of a made-up view, {@link Row#idOfBounds}. A reader may ignore them, and must do without.
 */
final class PaneFormat {
    static final int FOOTER_BYTES = 40;
    static final long NO_SEAL = -1;

    private static final int ROW_BYTES = 32;
    private static final int ROWS_AT = 24;
    private static final int VERSION = 1;
    private static final int MAGIC = 0x534b5950;

    private PaneFormat() {}

    record Extent(long offset, int length, int checksum) {
        static Extent of(long offset, byte[] bytes) {
            return new Extent(offset, bytes.length, crc(bytes, bytes.length));
        }

        boolean fits(byte[] bytes) {
            return checksum == crc(bytes, bytes.length);
        }

        byte[] verify(byte[] bytes) {
            expect("the checksum of the part at byte " + offset, checksum, crc(bytes, bytes.length));
            return bytes;
        }
    }

    record Row(long view, Extent totals, Extent values) {
        /** Ids are digests, so no real view has this one. */
        long idOfBounds() {
            return view ^ (1 + totals.offset) * 0x9E3779B97F4A7C15L;
        }
    }

    static byte[] encodeBounds(EncodedTotals.Bounds bounds) {
        var out = ByteBuffer.allocate(2 * Long.BYTES * bounds.caps().length);
        for (int measure = 0; measure < bounds.caps().length; measure++) {
            out.putLong(bounds.caps()[measure]).putLong(bounds.totals()[measure]);
        }
        return out.array();
    }

    static EncodedTotals.Bounds decodeBounds(byte[] bytes) {
        var in = ByteBuffer.wrap(bytes);
        int width = bytes.length / (2 * Long.BYTES);
        var bounds = new EncodedTotals.Bounds(new long[width], new long[width]);
        for (int measure = 0; measure < width; measure++) {
            bounds.caps()[measure] = in.getLong();
            bounds.totals()[measure] = in.getLong();
        }
        return bounds;
    }

    /** The directory and the footer. */
    static byte[] tail(List<Row> rows, Span span, long sealPosition) {
        var out = ByteBuffer.allocate(rows.size() * ROW_BYTES + FOOTER_BYTES);
        rows.stream()
                .sorted(Comparator.comparingLong(Row::view))
                .forEach(row -> out.putLong(row.view)
                        .putLong(row.totals.offset)
                        .putInt(row.totals.length)
                        .putInt(row.totals.checksum)
                        .putInt(row.values.length)
                        .putInt(row.values.checksum));
        out.putLong(span.start()).putLong(span.end()).putLong(sealPosition);
        out.putInt(rows.size()).putInt(VERSION).putInt(MAGIC);
        return out.putInt(crc(out.array(), out.position())).array();
    }

    /** How many bytes the directory and the footer take, according to a footer that is not checked yet. */
    private static int tailBytes(byte[] footer, long fileBytes) {
        var in = ByteBuffer.wrap(footer);
        expect("the magic number", MAGIC, in.getInt(ROWS_AT + 8));
        expect("the version", VERSION, in.getInt(ROWS_AT + 4));
        long bytes = Integer.toUnsignedLong(in.getInt(ROWS_AT)) * ROW_BYTES + FOOTER_BYTES;
        if (bytes > Math.min(fileBytes, Integer.MAX_VALUE)) {
            throw new CorruptException("a directory of " + bytes + " bytes does not fit a file of " + fileBytes);
        }
        return (int) bytes;
    }

    /** A file's bytes. */
    interface Bytes {
        byte[] read(long offset, int length) throws IOException;
    }

    /** @param sealPosition see {@link Directory} */
    static Directory readDirectory(Bytes file, long fileBytes, Span span, long sealPosition) throws IOException {
        int length = tailBytes(file.read(Math.max(0, fileBytes - FOOTER_BYTES), FOOTER_BYTES), fileBytes);
        return new Directory(file.read(fileBytes - length, length), span, sealPosition);
    }

    /** Puts a file of that length together from damaged copies, and passes it on in order. The caller checks the whole. */
    static void assemble(FileCopies copies, long fileBytes, Span span, Consumer<byte[]> out) throws IOException {
        byte[] tail = copies.recover(
                        Math.max(0, fileBytes - FOOTER_BYTES),
                        FOOTER_BYTES,
                        footer -> recoverTail(copies, fileBytes, footer).isPresent())
                .flatMap(footer -> recoverTail(copies, fileBytes, footer))
                .orElseThrow(() -> new CorruptException("no copy has a sound directory"));
        new Directory(tail, span, NO_SEAL)
                .allRows().stream()
                        .flatMap(row -> Stream.of(row.totals, row.values))
                        .sorted(Comparator.comparingLong(Extent::offset))
                        .forEach(part -> out.accept(copies.recover(part.offset, part.length, part::fits)
                                .orElseThrow(() -> new CorruptException("no copy is sound at byte " + part.offset))));
        out.accept(tail);
    }

    /** The footer has no checksum of its own, and serves only to find the directory's start. */
    private static Optional<byte[]> recoverTail(FileCopies copies, long fileBytes, byte[] footer) {
        try {
            int length = tailBytes(footer, fileBytes);
            return copies.recover(
                    fileBytes - length,
                    length,
                    tail -> ByteBuffer.wrap(tail).getInt(length - 4) == crc(tail, length - 4));
        } catch (CorruptException _) {
            return Optional.empty();
        }
    }

    /** Reads all of a view's chunks, and throws if one does not fit its checksum. */
    static void verify(Bytes file, List<Row> rows) throws IOException {
        for (Row row : rows) {
            row.totals.verify(file.read(row.totals.offset, row.totals.length));
            row.values.verify(file.read(row.values.offset, row.values.length));
        }
    }

    /** A directory as it was read. Safe for any thread. */
    static final class Directory {
        private final ByteBuffer tail;
        private final int rows;

        /** @param sealPosition what the log says now; a pane that says otherwise was made from another log */
        Directory(byte[] bytes, Span span, long sealPosition) throws ForeignPaneException {
            tail = ByteBuffer.wrap(bytes);
            int footer = bytes.length - FOOTER_BYTES;
            rows = footer / ROW_BYTES;
            expect("the checksum of the directory", tail.getInt(bytes.length - 4), crc(bytes, bytes.length - 4));
            expect("the start", span.start(), tail.getLong(footer));
            expect("the end", span.end(), tail.getLong(footer + 8));
            long sealInFile = tail.getLong(footer + 16);
            if (sealPosition != NO_SEAL && sealInFile != NO_SEAL && sealInFile != sealPosition) {
                throw new ForeignPaneException(sealPosition, sealInFile);
            }
        }

        int memoryBytes() {
            return 128 + tail.capacity();
        }

        boolean has(long view) {
            return !rowsOf(view).isEmpty();
        }

        /** None if the view is not in the pane. */
        List<Row> rowsOf(long view) {
            var found = new ArrayList<Row>();
            for (int row = firstFrom(view); row < rows && tail.getLong(row * ROW_BYTES) == view; row++) {
                found.add(row(row));
            }
            return found;
        }

        List<Row> allRows() {
            return IntStream.range(0, rows).mapToObj(this::row).toList();
        }

        private Row row(int row) {
            int at = row * ROW_BYTES;
            var totals = new Extent(tail.getLong(at + 8), tail.getInt(at + 16), tail.getInt(at + 20));
            var values = new Extent(totals.offset + totals.length, tail.getInt(at + 24), tail.getInt(at + 28));
            return new Row(tail.getLong(at), totals, values);
        }

        private int firstFrom(long view) {
            return BinarySearch.firstIndex(rows, row -> tail.getLong(row * ROW_BYTES) >= view);
        }
    }

    private static int crc(byte[] bytes, int length) {
        return FileOperations.checksum(bytes, 0, length);
    }

    private static void expect(String what, long expected, long found) {
        if (expected != found) {
            throw new CorruptException(what + ": expected " + expected + ", found " + found);
        }
    }
}
