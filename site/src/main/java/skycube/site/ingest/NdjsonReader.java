package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.formats.JsonGrammar;
import skycube.formats.LineBoundaries;
import skycube.site.SiteLog.LineRange;
import skycube.site.SiteTime;

/**
 * Reads lines of JSON into a batch as they arrive. Its buffer fits the processor's cache, so a body is never in memory
 * whole. Blank lines are numbered, but are neither good nor bad. One thread at a time may use it, and should reuse it
 * for later bodies.
 */
public final class NdjsonReader {
    private static final int BUFFER_BYTES = 128 << 10;
    /**
     * The buffer keeps room after the data for a line feed that ends the last line, and for the padding that {@link
     * JsonGrammar} needs.
     */
    private static final int SPARE_BYTES = 1 + JsonGrammar.PADDING;

    /** No line that is shorter than the seconds since the epoch has a record. */
    private static final int SHORTEST_TIME_BYTES = 10;

    private static final int MAX_EXCERPT_BYTES = 1_000;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final Schema schema;
    private final FastLineParser fast;
    private final BatchBuilder records;
    private final List<ParsedBody.BadLine> badLines = new ArrayList<>();
    private final byte[] usualBuffer = new byte[BUFFER_BYTES + SPARE_BYTES];
    private final List<LineRange> badRanges = new ArrayList<>();
    private LineSyntax syntax = LineSyntax.STRICT;
    private LineSyntax.CarefulReader careful;
    private int badLineCount;
    private int recordsAtLastBadLine;
    private int lineNumber;

    public NdjsonReader(Schema schema) {
        this.schema = schema;
        fast = new FastLineParser(schema);
        careful = syntax.carefulReader(schema, fast);
        records = new BatchBuilder(schema);
    }

    /** For a caller that is sure of the time. */
    public ParsedBody read(InputStream in, long nowMillis) throws IOException {
        return read(in, SiteTime.exactly(nowMillis));
    }

    public ParsedBody read(InputStream in, SiteTime now) throws IOException {
        return read(in, LineSyntax.STRICT, now);
    }

    /** Reads to the end. The caller bounds the stream's length, and with it the memory that this takes. */
    public ParsedBody read(InputStream in, LineSyntax syntax, SiteTime now) throws IOException {
        if (!syntax.equals(this.syntax)) {
            this.syntax = syntax;
            careful = syntax.carefulReader(schema, fast);
        }
        records.clear();
        badLines.clear();
        badRanges.clear();
        badLineCount = 0;
        lineNumber = 0;
        byte[] buffer = usualBuffer;
        int filled = in.readNBytes(buffer, 0, BUFFER_BYTES);
        while (filled == buffer.length - SPARE_BYTES) {
            int whole = endOfWholeLines(buffer, filled);
            readLines(buffer, whole, now);
            filled -= whole;
            System.arraycopy(buffer, whole, buffer, 0, filled);
            if (whole == 0) {
                buffer = Arrays.copyOf(buffer, 2 * filled + SPARE_BYTES);
            }
            filled += in.readNBytes(buffer, filled, buffer.length - SPARE_BYTES - filled);
        }
        buffer[filled] = '\n';
        readLines(buffer, filled, now);
        Batch batch =
                syntax.isLoose() ? LenientValueParser.withNullsForDashes(records.build(), schema) : records.build();
        return new ParsedBody(batch, List.copyOf(badLines), badLineCount, List.copyOf(badRanges));
    }

    private static int endOfWholeLines(byte[] buffer, int filled) {
        int end = filled;
        while (end > 0 && buffer[end - 1] != '\n') {
            end--;
        }
        return end;
    }

    /** It is 0 if those bytes do not begin with one. */
    static int byteOrderMarkLength(byte[] buffer, int end) {
        int mark = BYTE_ORDER_MARK.length;
        return end >= mark && Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    }

    private void readLines(byte[] buffer, int end, SiteTime now) throws BodyException {
        for (int at = lineNumber == 0 ? byteOrderMarkLength(buffer, end) : 0; at < end; ) {
            lineNumber++;
            int lineFeed = syntax.mapping() == null ? fast.read(buffer, at, now, records) : JsonGrammar.BAD;
            if (lineFeed == FastLineParser.MAY_BE_TIMELY) {
                throw BodyException.timeUnknown("line " + lineNumber);
            }
            at = 1 + (lineFeed != JsonGrammar.BAD ? lineFeed : passOver(buffer, at, now));
        }
    }

    /** A line that is surely bad is explained only if a receipt lists it, so that a body of garbage is cheap. */
    private int passOver(byte[] buffer, int from, SiteTime now) throws BodyException {
        int start = JsonGrammar.skipSpace(buffer, from);
        int end = LineBoundaries.end(buffer, start) - 1;
        boolean isSurelyBad = !syntax.isLoose() || end - start < SHORTEST_TIME_BYTES;
        if (end > start && isSurelyBad && badLines.size() == ParsedBody.MAX_LISTED) {
            countBadLine();
        } else if (end > start) {
            int excerptBytes = Math.min(end - from, MAX_EXCERPT_BYTES);
            careful.read(buffer, from, end, now, records).ifPresent(error -> {
                if (badLines.size() < ParsedBody.MAX_LISTED) {
                    badLines.add(
                            new ParsedBody.BadLine(lineNumber, error, new String(buffer, from, excerptBytes, UTF_8)));
                }
                countBadLine();
            });
        }
        return end;
    }

    /** Only a good line ends a range, so there are no more ranges than records, plus one. */
    private void countBadLine() {
        boolean continues = badLineCount++ > 0 && records.size() == recordsAtLastBadLine;
        badRanges.add(new LineRange(continues ? badRanges.removeLast().first() : lineNumber, lineNumber));
        recordsAtLastBadLine = records.size();
    }
}
