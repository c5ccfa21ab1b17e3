package skycube.outer.hub;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.FlatIterator;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;
import skycube.duckdb.BlockTable;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.QueryTimeline;
import skycube.outer.UnansweredException;
import skycube.outer.WindowCoverageSum;
import skycube.outer.WindowTable;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.TableName;
import skycube.outer.cut.WindowTimeTests;

/** What one question reads of all definitions of a query, the oldest first. A column that a definition lacks is null in its windows. */
final class HistoryScan implements WindowTable.Scan {
    /** @param places for each of the table's columns, its place among the definition's, or -1 */
    private record OneDefinition(AnswersScan scan, List<Integer> places) {}

    private final TableName name;
    private final WindowTimeTests timeTests;
    private final List<QueryTimeline.Stretch> passed;
    private final List<TypedColumn> columns;
    private final boolean isOver;
    private final List<OneDefinition> definitions = new ArrayList<>();

    /**
     * @param isOver whether no further window can begin in the question's span
     * @param passed the expired windows that are left out since the question seems to have no lower limit
     */
    HistoryScan(
            QueryCutter.TableUse use, List<TypedColumn> columns, boolean isOver, List<QueryTimeline.Stretch> passed) {
        name = use.name();
        timeTests = use.timeTests();
        this.passed = passed;
        this.columns = columns;
        this.isOver = isOver;
    }

    void add(AnswersScan scan, List<Integer> places) {
        definitions.add(new OneDefinition(scan, places));
    }

    @Override
    public BlockTable table() throws InterruptedException {
        var tables = new ArrayList<BlockTable>();
        for (OneDefinition one : definitions) {
            tables.add(one.scan.table());
        }
        return new BlockTable(
                name.schema(),
                name.name(),
                columns,
                tables.stream().mapToLong(BlockTable::rows).sum(),
                wanted -> new FlatIterator<>(
                        IntStream.range(0, tables.size()).iterator(),
                        one -> blocksOf(
                                tables.get(one),
                                wanted.stream()
                                        .map(definitions.get(one).places::get)
                                        .toList())));
    }

    private static Iterator<ColumnBlock> blocksOf(BlockTable table, List<Integer> places) {
        List<Integer> present = places.stream().filter(place -> place >= 0).toList();
        if (present.size() == places.size()) {
            return table.scan().apply(places);
        }
        // A block needs some column to have its rows counted.
        List<Integer> read = present.isEmpty() ? List.of(0) : present;
        return FlatIterator.mapped(
                table.scan().apply(read),
                block -> new ColumnBlock(
                        block.rows(),
                        places.stream()
                                .map(place -> place < 0
                                        ? ValueColumn.constant(null)
                                        : block.chunks().get(read.indexOf(place)))
                                .toList()));
    }

    @Override
    public long rowsToRead() {
        return definitions.stream().mapToLong(one -> one.scan.rowsToRead()).sum();
    }

    @Override
    public void requireNoneExpired(DuckDbSession session) {
        if (passed.stream().anyMatch(gone -> timeTests.maySingleOut(gone.windows(), gone.until(), session))) {
            throw new UnansweredException(
                    UnansweredException.Reason.EXPIRED,
                    "the windows of " + name + " before "
                            + Instant.ofEpochMilli(passed.getLast().until())
                            + " have expired, and the question may ask for some of them. Give \"from\", or compare window_start"
                            + " with a later constant in the WHERE right above each read of the table");
        }
    }

    @Override
    public boolean isFinal() {
        return isOver && definitions.stream().allMatch(one -> one.scan.isFinal());
    }

    @Override
    public WindowCoverageSum coverage(DuckDbSession session) {
        return definitions.stream()
                .map(one -> one.scan.coverage(session))
                .reduce(WindowCoverageSum::plus)
                .orElse(WindowCoverageSum.NO_WINDOWS);
    }

    @Override
    public void close() {
        definitions.forEach(one -> one.scan.close());
    }
}
