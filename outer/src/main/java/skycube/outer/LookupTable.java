package skycube.outer;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.TableCatalog;
import skycube.outer.tree.Trees;

/**
 * A lookup: a table that an operator has uploaded as CSV. Its types are found once and stored with it, so that no later release
 * reads it otherwise. It is immutable, and keeps only its compressed content.
 *
 * <pre>
 * content  the number of rows; the columns, each a name, a type and whether it is unique; the CSV in UTF-8, deflated;
 *          a flag, if a line begins with a space or a row has no value. Release 0.2 wrote none, dropped such spaces and kept such rows, and its uploads are still read so
 * </pre>
 */
public final class LookupTable implements TableCatalog.Entry {
    public static final int MAX_CSV_BYTES = 16 << 20;
    private static final int MAX_COLUMNS = 256;

    /** Quotes that follow a space are part of the field. */
    private static final Pattern SPACES = Pattern.compile(" +(\"\" *)?");

    /** @param isUnique whether no text comes twice */
    private record Heading(String name, LookupType type, boolean isUnique) {
        /** The other types have several texts for one value, such as 1 and 1.0. */
        boolean hasUniqueValues() {
            return isUnique && (type == LookupType.VARCHAR || type == LookupType.BIGINT || type == LookupType.DATE);
        }
    }

    private final long rowCount;
    private final List<Heading> headings;
    private final byte[] deflated;
    private final boolean isOfPresentFormat;
    private final String version;

    /** @param content what {@link #encode} gave */
    public LookupTable(byte[] content) {
        var in = new ByteReader(content);
        rowCount = in.varint();
        headings = in.list(() -> new Heading(in.text(), LookupType.valueOf(in.text()), in.flag()));
        deflated = in.bytes();
        isOfPresentFormat = in.remaining() > 0;
        version = HexFormat.of().toHexDigits(Digest.of(content));
    }

    /** @throws IllegalArgumentException if the file is not CSV with a header, saying where */
    public static byte[] encode(byte[] file) {
        String text = LookupCsv.decode(file);
        var csv = new LookupCsv(text, true);
        List<String> names = namesIn(csv);
        List<ColumnSurvey> surveys = names.stream().map(_ -> new ColumnSurvey()).toList();
        long rows = 0;
        for (; csv.hasNext(); rows++) {
            List<@Nullable String> row = csv.next();
            if (row.size() != names.size()) {
                throw new IllegalArgumentException(
                        "line %d has %d fields, and the header has %d; put a field that holds a comma in double quotes"
                                .formatted(csv.line(), row.size(), names.size()));
            }
            if (looksEmpty(row)) {
                throw new IllegalArgumentException(
                        "line %d has only empty fields and spaces; delete that line, or give it a value"
                                .formatted(csv.line()));
            }
            IntStream.range(0, row.size()).forEach(place -> surveys.get(place).add(row.get(place)));
        }
        var out = new ByteWriter().varint(rows).varint(names.size());
        for (int place = 0; place < names.size(); place++) {
            out.text(names.get(place)).text(surveys.get(place).type().name()).flag(surveys.get(place).isUnique);
        }
        out.bytes(deflate(file));
        return (differsFromOldReading(text, rows) ? out.flag(true) : out).toArray();
    }

    /** A row such as {@code "", } would be read as a null and a space, and a null key leaves every NOT IN without a row. */
    private static boolean looksEmpty(List<@Nullable String> row) {
        return row.contains(null)
                && row.stream()
                        .allMatch(
                                field -> field == null || SPACES.matcher(field).matches());
    }

    /** Other files get no flag, so that a lookup keeps the version that it had in every earlier release. */
    private static boolean differsFromOldReading(String text, long rows) {
        return text.lines().anyMatch(line -> line.startsWith(" "))
                || linesOf(text, false).count() != 1 + rows;
    }

    private static Stream<List<@Nullable String>> linesOf(String text, boolean isOfPresentFormat) {
        Iterable<List<@Nullable String>> lines = () -> new LookupCsv(text, isOfPresentFormat);
        return StreamSupport.stream(lines.spliterator(), false);
    }

    public long rowCount() {
        return rowCount;
    }

    /** The file as it was uploaded. */
    public byte[] csv() {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<TypedColumn> columns() {
        return headings.stream()
                .map(heading -> new TypedColumn(heading.name(), heading.type().name()))
                .toList();
    }

    @Override
    public Iterable<List<?>> rows(OptionalLong from, OptionalLong to) {
        return () -> linesOf(LookupCsv.decode(csv()), isOfPresentFormat)
                .skip(1)
                .<List<?>>map(this::typed)
                .iterator();
    }

    @Override
    public Optional<String> version() {
        return Optional.of(version);
    }

    @Override
    public boolean isUnique(String column) {
        return headings.stream().anyMatch(heading -> heading.name().equals(column) && heading.hasUniqueValues());
    }

    /** In lower case, the columns that have two spellings of one value, but no text twice. Release 0.2 took them for unique. */
    public Stream<String> columnsUniqueOnlyAsText() {
        return IntStream.range(0, headings.size())
                .filter(place ->
                        headings.get(place).isUnique() && !headings.get(place).hasUniqueValues())
                .filter(this::repeatsValue)
                .mapToObj(place -> Trees.lower(headings.get(place).name()));
    }

    private boolean repeatsValue(int place) {
        var seen = new LongOpenHashSet();
        return StreamSupport.stream(
                        rows(OptionalLong.empty(), OptionalLong.empty()).spliterator(), false)
                .anyMatch(row -> row.get(place) != null
                        && !seen.add(Digest.of(row.get(place).toString())));
    }

    private List<@Nullable Object> typed(List<@Nullable String> fields) {
        var values = new ArrayList<@Nullable Object>();
        for (String field : fields) {
            values.add(field == null ? null : headings.get(values.size()).type().parse(field));
        }
        return values;
    }

    private static List<String> namesIn(LookupCsv csv) {
        List<String> names = csv.hasNext()
                ? csv.next().stream()
                        .map(name -> name == null ? "" : name.strip())
                        .toList()
                : List.of("");
        if (names.size() == 1 && names.getFirst().matches("(?s).*[;\t].*")) {
            throw new IllegalArgumentException(
                    "the header is separated by semicolons or tabs; save the file with commas");
        }
        if (names.size() > 1 && names.contains("")) {
            throw new IllegalArgumentException("column %d has no name in the first line; name it, or remove it%s"
                    .formatted(
                            names.indexOf("") + 1,
                            names.getLast().isEmpty() ? ". A comma at the end of a line adds a column" : ""));
        }
        if (names.contains("")
                || names.size() > MAX_COLUMNS
                || names.stream().map(Trees::lower).distinct().count() < names.size()) {
            throw new IllegalArgumentException(
                    "the first line must name 1 to " + MAX_COLUMNS + " columns, each differently, as in asn,name");
        }
        return names;
    }

    private static byte[] deflate(byte[] bytes) {
        var deflated = new ByteArrayOutputStream();
        try (var out = new DeflaterOutputStream(deflated)) {
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deflated.toByteArray();
    }

    /** What a column's values have in common. */
    private static final class ColumnSurvey {
        private final Set<LookupType> fitting = EnumSet.allOf(LookupType.class);
        /** Two digests can be equal by chance, and the column then only fails to count as unique. */
        private final LongOpenHashSet digests = new LongOpenHashSet();

        private boolean isUnique = true;

        void add(@Nullable String value) {
            if (value != null) {
                fitting.removeIf(type -> !type.fits(value));
                isUnique = isUnique && digests.add(Digest.of(value));
            }
        }

        LookupType type() {
            return digests.isEmpty() ? LookupType.VARCHAR : fitting.iterator().next();
        }
    }
}
