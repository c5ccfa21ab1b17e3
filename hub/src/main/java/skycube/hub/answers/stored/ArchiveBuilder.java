package skycube.hub.answers.stored;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.cube.columns.ValueColumn;
import skycube.sql.Rows;

/**
 * Gathers some windows' rows, and makes the blocks of an {@link Archive} from them. It sorts first by the group column with the most
 * different values, since a filter on that one can skip the most.
 */
final class ArchiveBuilder {
    record Block(ColumnBlock columns, BlockRanges ranges) {}

    /** The different values of one group column, numbered as they come. */
    private static final class Key {
        final int output;
        final Map<@Nullable Object, Integer> numbers = new HashMap<>();
        final List<@Nullable Object> values = new ArrayList<>();
        final IntArrayList ofRows = new IntArrayList();

        Key(int output) {
            this.output = output;
        }
    }

    private final int outputs;
    private final List<Key> keys;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final LongArrayList starts = new LongArrayList();
    private final IntArrayList places = new IntArrayList();
    /** By a window's start, how many rows it has. */
    private final Map<Long, Integer> sizes = new TreeMap<>();

    private long memoryBytes;

    ArchiveBuilder(int outputs, List<Integer> keys) {
        this.outputs = outputs;
        this.keys = keys.stream().map(Key::new).toList();
    }

    /** About what a value takes of the heap. */
    static long bytesOf(@Nullable Object value) {
        return value instanceof String text ? 48 + text.length() : 24;
    }

    /** Adds the next rows of that window. Windows must come oldest first. */
    void add(long start, List<@Nullable Object[]> more) {
        int place = sizes.merge(start, more.size(), Integer::sum) - more.size();
        for (@Nullable Object[] row : more) {
            for (Key key : keys) {
                int number = key.numbers.computeIfAbsent(row[key.output], value -> {
                    memoryBytes += 48 + bytesOf(value);
                    key.values.add(value);
                    return key.values.size() - 1;
                });
                key.ofRows.add(number);
                row[key.output] = null;
            }
            memoryBytes += 48 + 4L * outputs;
            for (Object value : row) {
                memoryBytes += value == null ? 0 : bytesOf(value);
            }
            keys.forEach(key -> row[key.output] = key.values.get(key.ofRows.getInt(rows.size())));
            rows.add(row);
            starts.add(start);
            places.add(place++);
        }
    }

    /** Takes back the window that was added last. */
    void dropLast(long start) {
        int left = rows.size() - sizes.getOrDefault(start, 0);
        sizes.remove(start);
        rows.subList(left, rows.size()).clear();
    }

    long memoryBytes() {
        return memoryBytes;
    }

    /** @throws IllegalStateException unless the blocks give back every row, since the originals are about to be deleted */
    List<Block> build() {
        int[] order = sorted();
        var blocks = new ArrayList<Block>();
        for (int from = 0, to; from < order.length; from = to) {
            to = endOfBlock(order, from);
            blocks.add(blockOf(Arrays.copyOfRange(order, from, to)));
        }
        var found = new ArchivedRows(
                blocks.stream()
                        .map(block -> ColumnBlock.read(block.columns.toBytes()))
                        .iterator(),
                KeyFilter.ALL);
        int next = 0;
        for (var window : sizes.entrySet()) {
            List<@Nullable Object[]> expected = rows.subList(next, next += window.getValue());
            if (!Arrays.deepEquals(expected.toArray(), found.of(window.getKey()).toArray())) {
                throw new IllegalStateException("an archive lacks rows of the window from " + window.getKey());
            }
        }
        return blocks;
    }

    /** A stable counting sort by each key in turn, the one with the fewest values first. */
    private int[] sorted() {
        int[] order = IntStream.range(0, rows.size()).toArray();
        for (Key key : keys.reversed().stream()
                .sorted(Comparator.comparingInt(it -> it.values.size()))
                .toList()) {
            int[] next = new int[key.values.size()];
            for (int row : order) {
                next[key.ofRows.getInt(row)]++;
            }
            int before = 0;
            for (Object value : key.values.stream().sorted(KeyFilter::compare).toList()) {
                int number = requireNonNull(key.numbers.get(value));
                before += next[number];
                next[number] = before - next[number];
            }
            int[] target = new int[order.length];
            for (int row : order) {
                target[next[key.ofRows.getInt(row)]++] = row;
            }
            order = target;
        }
        return order;
    }

    private int endOfBlock(int[] order, int from) {
        int to = from;
        for (long text = 0;
                to < Math.min(order.length, from + ColumnBlock.MAX_ROWS) && text < Rows.PORTION_BYTES;
                to++) {
            for (Object value : rows.get(order[to])) {
                text += value instanceof String string ? string.length() : 0;
            }
        }
        return to;
    }

    private Block blockOf(int[] members) {
        var last = new Long2IntOpenHashMap();
        long[] steps = new long[members.length];
        for (int at = 0; at < members.length; at++) {
            int place = places.getInt(members[at]);
            steps[at] = place - last.put(starts.getLong(members[at]), place);
        }
        var chunks = new ArrayList<byte[]>();
        chunks.add(ValueColumn.encode(members.length, at -> starts.getLong(members[at]), true));
        chunks.add(ValueColumn.encode(members.length, at -> steps[at], true));
        var ranges = new ArrayList<KeyFilter.Range>();
        IntStream.range(0, outputs).forEach(output -> {
            chunks.add(ValueColumn.encode(members.length, at -> rows.get(members[at])[output], true));
            ranges.add(BlockRanges.NONE);
        });
        keys.forEach(key -> ranges.set(key.output, rangeOf(key, members)));
        return new Block(new ColumnBlock(members.length, chunks), new BlockRanges(members.length, ranges));
    }

    private static KeyFilter.Range rangeOf(Key key, int[] members) {
        List<@Nullable Object> values = Arrays.stream(members)
                .map(key.ofRows::getInt)
                .distinct()
                .mapToObj(key.values::get)
                .filter(value -> value != null)
                .sorted(KeyFilter::compare)
                .toList();
        return values.isEmpty()
                ? BlockRanges.NONE
                : new KeyFilter.Range(values.getFirst(), values.getLast(), values.size());
    }
}
