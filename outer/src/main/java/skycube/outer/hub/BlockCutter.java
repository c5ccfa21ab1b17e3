package skycube.outer.hub;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.ValueColumn;
import skycube.sql.Rows;

/**
 * Cuts rows into blocks of columns, as they are asked for.
 *
 * @param compresses whether the blocks are kept, and not only passed on
 */
record BlockCutter(Iterator<@Nullable Object[]> rows, boolean compresses) implements Iterator<ColumnBlock> {
    @Override
    public boolean hasNext() {
        return rows.hasNext();
    }

    @Override
    public ColumnBlock next() {
        List<@Nullable Object[]> block = new ArrayList<>();
        long text = 0;
        do {
            block.add(rows.next());
            for (Object value : block.getLast()) {
                text += value instanceof String string ? string.length() : 0;
            }
        } while (block.size() < ColumnBlock.MAX_ROWS && text < Rows.PORTION_BYTES && rows.hasNext());
        return new ColumnBlock(
                block.size(),
                IntStream.range(0, block.getFirst().length)
                        .mapToObj(column -> ValueColumn.encode(block.size(), row -> block.get(row)[column], compresses))
                        .toList());
    }
}
