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
import java.util.List;
import skycube.app.http.Json;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Rows as JSON text. The first rows of each revision are rendered once, however many streams and limits want them. */
final class RowText {
    private static final int MAX_CACHED_ROWS = 1_000;
    private static final long CACHE_BYTES = 16 << 20;
    /** A longer page is rendered and sent in parts, so that a slow client holds little memory. */
    private static final int ROWS_PER_PART = 10_000;

    /** Rows with commas between them, and where each ends. */
    private record Rendered(byte[] text, int[] ends) {}

    private final Cache<Rows, Rendered> firstRows = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((Rows _, Rendered rendered) -> rendered.text().length + Integer.BYTES * rendered.ends().length)
            .build();

    /** Writes rows {@code from} up to {@code to}, which must exist, without brackets around them. */
    void write(List<String> columns, Rows rows, int from, int to, OutputStream out) throws IOException {
        if (from == 0 && to > 0 && to <= MAX_CACHED_ROWS) {
            Rendered rendered = firstRows
                    .asMap()
                    .compute(
                            rows,
                            (_, known) ->
                                    known != null && known.ends().length >= to ? known : render(columns, rows, 0, to));
            out.write(requireNonNull(rendered).text(), 0, rendered.ends()[to - 1]);
            return;
        }
        for (int part = from; part < to; part += ROWS_PER_PART) {
            if (part > from) {
                out.write(',');
            }
            out.write(render(columns, rows, part, Math.min(ROWS_PER_PART, to - part))
                    .text());
        }
    }

    private static Rendered render(List<String> columns, Rows rows, int offset, int count) {
        var text = new ByteArrayOutputStream(64 * count);
        var ends = new int[count];
        var writer = new RowJson(columns);
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.setRootValueSeparator(new SerializedString(","));
            int row = 0;
            for (Row each : rows.page(offset, count)) {
                writer.write(each, json);
                ends[row++] = text.size() + json.getOutputBuffered();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Rendered(text.toByteArray(), ends);
    }
}
