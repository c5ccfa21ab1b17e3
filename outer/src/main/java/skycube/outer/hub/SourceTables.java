package skycube.outer.hub;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.FlatIterator;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;
import skycube.duckdb.BlockTable;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.TypedColumn;
import skycube.outer.cut.DerivedCut;
import skycube.outer.cut.SourceColumn;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * The tables that a derived query reads for one of its windows. They are the rows of its only <em>part</em>, which stands for all
 * its sources together. Nobody reads them but DuckDB.
 */
final class SourceTables implements Rows, AutoCloseable {
    /** Gives some rows, with the columns at those places. */
    interface Blocks extends Function<List<Integer>, Iterator<ColumnBlock>> {}

    /**
     * Some consecutive windows of one source.
     *
     * @param starts if their rows are merged, it has only the first, for which they all pass
     * @param onlyGrows whether more records can neither end a row nor lower a total
     */
    record Stretch(int source, LongList starts, long length, WindowsSummary summary, boolean onlyGrows) {}

    /** @param stretch the place of its {@link Stretch} */
    private record Piece(int source, int stretch, long rows, Blocks blocks) {}

    private final List<DerivedCut.Source> sources;
    private final List<Piece> pieces = new ArrayList<>();
    private final List<Piece> inexact = new ArrayList<>();
    private final List<Stretch> stretches = new ArrayList<>();
    private final List<SourceScan> scans = new ArrayList<>();
    private long digest;

    SourceTables(List<DerivedCut.Source> sources) {
        this.sources = sources;
    }

    /** The blocks with the columns at those places, and nulls for a place of -1. */
    static Iterator<ColumnBlock> withColumns(List<Integer> places, Blocks blocks) {
        return withColumns(places, blocks, _ -> null);
    }

    /** @param constants gives the value of a column whose place is -1 */
    private static Iterator<ColumnBlock> withColumns(
            List<Integer> places, Blocks blocks, IntFunction<@Nullable Object> constants) {
        List<Integer> present =
                places.stream().filter(place -> place >= 0).distinct().toList();
        return FlatIterator.mapped(
                blocks.apply(present),
                block -> new ColumnBlock(
                        block.rows(),
                        IntStream.range(0, places.size())
                                .mapToObj(column -> places.get(column) < 0
                                        ? ValueColumn.constant(constants.apply(column))
                                        : block.chunks().get(present.indexOf(places.get(column))))
                                .toList()));
    }

    static Blocks blocksOf(List<ColumnBlock> all) {
        return wanted -> FlatIterator.mapped(all.iterator(), block -> block.only(wanted));
    }

    /** @param places for each of the source's columns, its place in those blocks or -1 */
    void addRows(int source, long rows, List<Integer> places, Blocks blocks) {
        pieces.add(new Piece(
                source,
                stretches.size(),
                rows,
                wanted -> withColumns(wanted.stream().map(places::get).toList(), blocks)));
    }

    /** As {@link #addRows}, for exact rows that stand for all the windows of a band, and pass for those of that one. */
    void addMergedRows(int source, List<ColumnBlock> merged, List<Integer> places, Span window) {
        List<Object> ofWindow = List.of(window.start(), window.end(), true, 0L, false);
        pieces.add(new Piece(
                source,
                stretches.size(),
                merged.stream().mapToLong(ColumnBlock::rows).sum(),
                wanted -> withColumns(
                        wanted.stream().map(places::get).toList(),
                        blocksOf(merged),
                        column -> wanted.get(column) < ofWindow.size() ? ofWindow.get(wanted.get(column)) : null)));
    }

    /** See {@link DerivedCut#tableOfInexactWindows}. */
    void addInexact(int source, List<SourceScan.InexactWindow> windows, List<Integer> places, boolean isOnePerGroup) {
        List<@Nullable Object[]> rows = windows.stream()
                .<@Nullable Object[]>map(window -> Stream.concat(
                                places.stream().map(place -> place < 0 ? null : window.unlisted()[place]),
                                Stream.of(window.hasUnlisted(), isOnePerGroup))
                        .toArray())
                .toList();
        inexact.add(pieceOf(source, stretches.size(), rows));
    }

    private static Piece pieceOf(int source, int stretch, List<@Nullable Object[]> rows) {
        return new Piece(
                source,
                stretch,
                rows.size(),
                wanted -> FlatIterator.mapped(new BlockCutter(rows.iterator(), false), block -> block.only(wanted)));
    }

    /** Says whose rows have been added since the last call. */
    void endStretch(Stretch stretch) {
        stretches.add(stretch);
    }

    /** Says that each source may have rows in windows that were not read. */
    void addUnreadWindows() {
        for (int source = 0; source < sources.size(); source++) {
            inexact.add(pieceOf(source, -1, Collections.singletonList(unlistedRowOf(source))));
        }
        note(-1);
    }

    /** A row for {@link DerivedCut#tableOfInexactWindows} which says that any rows may be unlisted. */
    private @Nullable Object[] unlistedRowOf(int source, Object... times) {
        int columns = sources.get(source).columns().size();
        @Nullable Object[] row = Arrays.copyOf(times, columns + 2, Object[].class);
        row[columns] = true;
        row[columns + 1] = false;
        return row;
    }

    /** Leaves of each such stretch only what further batches cannot make untrue. Returns whether there was one. */
    boolean loosenStretches(Predicate<WindowsSummary> isBehind) {
        int[] behind = IntStream.range(0, stretches.size())
                .filter(place -> isBehind.test(stretches.get(place).summary()))
                .toArray();
        for (int place : behind) {
            Stretch stretch = stretches.get(place);
            pieces.replaceAll(piece -> piece.stretch() == place ? withOnlyLowerBounds(piece, stretch) : piece);
            inexact.removeIf(piece -> piece.stretch() == place);
            inexact.add(pieceOf(
                    stretch.source(),
                    place,
                    stretch.starts()
                            .longStream()
                            .<@Nullable Object[]>mapToObj(
                                    start -> unlistedRowOf(stretch.source(), start, start + stretch.length()))
                            .toList()));
            note(place);
        }
        return behind.length > 0;
    }

    private Piece withOnlyLowerBounds(Piece piece, Stretch stretch) {
        List<SourceColumn> columns = sources.get(piece.source()).columns();
        long start = stretch.starts().getLong(0);
        IntPredicate isKept = place -> switch (columns.get(place).role()) {
            case TIME -> stretch.starts().size() > 1;
            case STATE -> place != AnswersLayout.MAYBE || stretch.onlyGrows();
            case KEY, TOTAL, VALUE -> true;
            case LOW ->
                stretch.onlyGrows()
                        && columns.get(columns.get(place).valuePlace()).role() == SourceColumn.Role.TOTAL;
            case HIGH -> false;
        };
        Map<Integer, Object> constants = Map.of(
                AnswersLayout.WINDOW_START,
                start,
                AnswersLayout.WINDOW_END,
                start + stretch.length(),
                AnswersLayout.MAYBE,
                true);
        return new Piece(
                piece.source(),
                piece.stretch(),
                piece.rows(),
                wanted -> withColumns(
                        wanted.stream()
                                .map(place -> isKept.test(place) ? place : -1)
                                .toList(),
                        piece.blocks(),
                        column -> constants.get(wanted.get(column))));
    }

    /** @param added it tells the rows that have been added last from any others */
    void note(long added) {
        digest = Digest.of(digest + " " + added);
    }

    SourceScan closing(SourceScan scan) {
        scans.add(scan);
        return scan;
    }

    void giveTo(DuckDbSession session) {
        for (int source = 0; source < sources.size(); source++) {
            session.offer(
                    tableOf(DerivedCut.tableOfRows(source), sources.get(source).columnsOfRows(), pieces, source));
            if (inexact.stream().anyMatch(piece -> piece.rows() > 0)) {
                session.offer(tableOf(
                        DerivedCut.tableOfInexactWindows(source),
                        sources.get(source).columnsOfInexactWindows(),
                        inexact,
                        source));
            }
        }
    }

    private static BlockTable tableOf(String name, List<TypedColumn> columns, List<Piece> all, int source) {
        List<Piece> own = all.stream().filter(piece -> piece.source() == source).toList();
        return new BlockTable(
                "",
                name,
                columns,
                own.stream().mapToLong(Piece::rows).sum(),
                wanted -> new FlatIterator<>(
                        own.iterator(), piece -> piece.blocks().apply(wanted)));
    }

    @Override
    public int count() {
        return Math.clamp(pieces.stream().mapToLong(Piece::rows).sum(), 0, Integer.MAX_VALUE);
    }

    @Override
    public long memoryBytes() {
        return 0;
    }

    @Override
    public OptionalLong fingerprint() {
        return OptionalLong.of(digest);
    }

    @Override
    public List<Row> page(int offset, int limit) {
        throw new UnsupportedOperationException("each source has other columns");
    }

    @Override
    public void close() {
        scans.forEach(SourceScan::close);
    }
}
