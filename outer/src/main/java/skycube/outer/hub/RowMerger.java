package skycube.outer.hub;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.cube.columns.ValueColumn;
import skycube.duckdb.DuckDbException;
import skycube.outer.cut.OutputMergeRule;

/** Merges the rows that have equal keys, and sorts them by those. So both hubs give DuckDB the same, in whatever steps they have merged. */
final class RowMerger {
    /** Beyond so many keys it begins anew, which bounds its memory. A key then has several rows, and the query's own aggregation merges them. */
    private static final int MAX_GROUPS = 200_000;

    private final List<OutputMergeRule> merges;
    private final int[] keys;
    private final long maxBytes;
    private final Map<List<@Nullable Object>, @Nullable Object[]> groups = new HashMap<>();
    private final List<ColumnBlock> merged = new ArrayList<>();
    private long bytes;

    /** @param merges one for each column of the blocks */
    RowMerger(List<OutputMergeRule> merges, long maxBytes) {
        this.merges = merges;
        this.maxBytes = maxBytes;
        keys = IntStream.range(0, merges.size())
                .filter(column -> merges.get(column) == OutputMergeRule.KEY)
                .toArray();
    }

    void add(ColumnBlock block) {
        ValueColumn[] columns =
                IntStream.range(0, merges.size()).mapToObj(block::column).toArray(ValueColumn[]::new);
        @Nullable Object[] group = {};
        for (int row = 0; row < block.rows(); row++) {
            if (!repeatsKey(columns, row)) {
                @Nullable Object[] key = new Object[keys.length];
                for (int place = 0; place < keys.length; place++) {
                    key[place] = columns[keys[place]].get(row);
                }
                group = groups.computeIfAbsent(Arrays.asList(key), _ -> new Object[columns.length]);
            }
            for (int column = 0; column < columns.length; column++) {
                group[column] = merges.get(column).merge(group[column], columns[column].get(row));
            }
        }
        if (groups.size() >= MAX_GROUPS) {
            var _ = finish();
        }
    }

    /** @throws DuckDbException if they take more bytes than they may */
    List<ColumnBlock> finish() {
        Comparator<@Nullable Object[]> order = (_, _) -> 0;
        for (int key : keys) {
            order = order.thenComparing((one, other) -> KeyFilter.compare(one[key], other[key]));
        }
        new BlockCutter(groups.values().stream().sorted(order).iterator(), true).forEachRemaining(block -> {
            bytes += block.chunkBytes();
            merged.add(block);
        });
        groups.clear();
        requireRoom(bytes, maxBytes);
        return merged;
    }

    static void requireRoom(long bytes, long maxBytes) {
        if (bytes > maxBytes) {
            throw new DuckDbException(
                    DuckDbException.Kind.TOO_LARGE,
                    "the keys of the answers that it reads take more than " + (maxBytes >> 20)
                            + " MiB; read a query with fewer groups");
        }
    }

    /** An archive's rows are sorted by key. */
    private boolean repeatsKey(ValueColumn[] columns, int row) {
        for (int key : keys) {
            if (!columns[key].repeatsAt(row)) {
                return false;
            }
        }
        return row > 0;
    }
}
