package skycube.app.answers;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import skycube.app.http.Json;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Rows as JSON text. The first rows of each revision are rendered once, however many streams and limits want them. */
final class RowJsonCache {
    private static final int MAX_CACHED_ROWS = 1_000;
    private static final long CACHE_BYTES = 16 << 20;
    /** A longer page is rendered and sent in parts, so that a slow client holds little memory. */
    private static final int ROWS_PER_PART = 2_048;

    private static final int BYTES_PER_PART = 2 * Rows.PORTION_BYTES;

    /**
     * Rows with commas between them, and where each ends.
     *
     * @param isCutShort whether it has fewer rows than were asked for, because they are long
     */
    private record Rendered(byte[] text, int[] ends, boolean isCutShort) {
        boolean serves(int rows) {
            return isCutShort || ends.length >= rows;
        }
    }

    private final Cache<Rows, Rendered> firstRows = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((Rows _, Rendered rendered) -> rendered.text().length + Integer.BYTES * rendered.ends().length)
            .build();

    /** Writes rows {@code from} up to {@code to}, which must exist, without brackets around them. */
    void write(List<String> columns, Rows rows, int from, int to, OutputStream out) throws IOException {
        int next = from;
        if (from == 0 && to > 0 && to <= MAX_CACHED_ROWS) {
            Rendered first = requireNonNull(firstRows
                    .asMap()
                    .compute(
                            rows,
                            (_, known) -> known != null && known.serves(to) ? known : render(columns, rows, 0, to)));
            next = Math.min(to, first.ends().length);
            out.write(first.text(), 0, first.ends()[next - 1]);
        }
        while (next < to) {
            if (next > from) {
                out.write(',');
            }
            Rendered part = render(columns, rows, next, Math.min(ROWS_PER_PART - next % ROWS_PER_PART, to - next));
            out.write(part.text());
            next += part.ends().length;
        }
    }

    /** At least one row. The text is measured too, since escapes and names can make it many times as long as the keys. */
    private static Rendered render(List<String> columns, Rows rows, int offset, int count) {
        List<Row> portion = rows.portion(offset, count);
        var text = new ByteArrayOutputStream(64 * portion.size());
        var ends = new int[portion.size()];
        var writer = new RowJson(columns);
        int row = 0;
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.setRootValueSeparator(new SerializedString(","));
            for (int length = 0; row < ends.length && length < BYTES_PER_PART; row++) {
                writer.write(portion.get(row), json);
                length = text.size() + json.getOutputBuffered();
                ends[row] = length;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Rendered(text.toByteArray(), Arrays.copyOf(ends, row), row < count);
    }
}
