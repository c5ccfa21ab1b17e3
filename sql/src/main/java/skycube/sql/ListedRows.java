package skycube.sql;

import java.util.List;

/** Rows that stand by themselves. A {@link Result} keeps every group that its rows were chosen from. */
public final class ListedRows implements Rows {
    private static final long BYTES_PER_VALUE = 64;

    private final List<Row> rows;

    public ListedRows(Rows source) {
        rows = source.page(0, source.count());
    }

    @Override
    public int count() {
        return rows.size();
    }

    @Override
    public long memoryBytes() {
        return rows.isEmpty()
                ? 0
                : BYTES_PER_VALUE * rows.size() * rows.getFirst().values().size();
    }

    @Override
    public List<Row> page(int offset, int limit) {
        return rows.subList(Math.min(offset, rows.size()), (int) Math.min(rows.size(), (long) offset + limit));
    }
}
