package skycube.outer.hub;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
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
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * The tables that a derived query reads for one of its windows. They are the rows of its only <em>part</em>, which stands for all
 * its sources together. Nobody reads them but DuckDB.
 */
final class SourceTables implements Rows, AutoCloseable {
    /** Gives some rows, with the columns at those places. */
    interface Blocks extends Function<List<Integer>, Iterator<ColumnBlock>> {}

    private record Piece(int source, long rows, Blocks blocks) {}

    private final List<DerivedCut.Source> sources;
    private final List<Piece> pieces = new ArrayList<>();
    private final List<Piece> inexact = new ArrayList<>();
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
                rows,
                wanted -> withColumns(wanted.stream().map(places::get).toList(), blocks)));
    }

    /** As {@link #addRows}, for exact rows that stand for all the windows of a band, and pass for those of that one. */
    void addMergedRows(int source, List<ColumnBlock> merged, List<Integer> places, Span window) {
        List<Object> ofWindow = List.of(window.start(), window.end(), true, 0L, false);
        pieces.add(new Piece(
                source,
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
        inexact.add(new Piece(
                source,
                rows.size(),
                wanted -> FlatIterator.mapped(new BlockCutter(rows.iterator(), false), block -> block.only(wanted))));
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
