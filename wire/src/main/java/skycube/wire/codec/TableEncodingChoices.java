package skycube.wire.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.KeyedTotals;
import skycube.cube.NumberedKeySet;

/**
 * What an encoder has worked out about one table before it codes it. These are its choices, and no part of the format:
 * a decoder, which passes a {@link #blank} draft, is told them.
 *
 * @param names those that are new to the chain, ascending
 * @param keys those that are new to the lane, ascending by the numbers of their names
 * @param rows by cell, its row in the table that the encoder was given
 */
record TableEncodingChoices(List<byte[]> names, List<int[]> keys, TableCellBuffer listing, int[] rows) {
    private static final int[] NO_ROWS = {};

    static TableEncodingChoices blank(int width) {
        return new TableEncodingChoices(List.of(), List.of(), new TableCellBuffer(width), NO_ROWS);
    }

    /** @param slots the lane's keys so far, by slot. The new ones are added. */
    static TableEncodingChoices of(
            KeyedTotals cells, List<Column.Type> types, NumberedKeySet slots, NameDictionary dictionary) {
        long[] slotsAndRows = new long[cells.size()];
        int known = 0;
        var strangers = new ArrayList<Stranger>();
        var newNames = new NumberedKeySet();
        var key = new GroupKeyBuilder();
        for (int row = 0; row < cells.size(); row++) {
            key.clear().encoded(cells.keys(), row);
            int slot = slots.find(key.bytes(), 0, key.length());
            if (slot == NumberedKeySet.ABSENT) {
                strangers.add(new Stranger(row, split(key, types, dictionary, newNames)));
            } else {
                slotsAndRows[known++] = (long) slot << 32 | row;
            }
        }
        Arrays.sort(slotsAndRows, 0, known);
        List<byte[]> names = number(newNames, dictionary.size(), strangers);
        strangers.sort((a, b) -> Arrays.compare(a.names, b.names));
        for (Stranger stranger : strangers) {
            slotsAndRows[known++] = (long) slots.add(cells.keys(), stranger.row) << 32 | stranger.row;
        }
        int[] rows = new int[slotsAndRows.length];
        Arrays.setAll(rows, cell -> (int) slotsAndRows[cell]);
        return new TableEncodingChoices(
                names, strangers.stream().map(Stranger::names).toList(), list(cells, slotsAndRows), rows);
    }

    private record Stranger(int row, int[] names) {}

    /**
     * Cuts a key into its columns' names. One that is new gets the complement of its row in {@code newNames}. The last
     * column takes whatever is left, so even a key that does not fit its types is put together again as it was.
     */
    private static int[] split(
            GroupKeyBuilder key, List<Column.Type> types, NameDictionary dictionary, NumberedKeySet newNames) {
        int[] names = new int[Math.max(1, types.size())];
        int from = 0;
        for (int column = 0; column < names.length; column++) {
            int to = column == names.length - 1 ? key.length() : end(key, types.get(column), from);
            int name = dictionary.find(key.bytes(), from, to);
            names[column] = name != NumberedKeySet.ABSENT ? name : ~newNames.add(key.bytes(), from, to - from);
            from = to;
        }
        return names;
    }

    private static int end(GroupKeyBuilder key, Column.Type type, int from) {
        int last = from;
        if (type == Column.Type.INTEGER && from < key.length()) {
            last += key.bytes()[from] & 0xff;
        } else {
            while (last < key.length() && key.bytes()[last] != 0) {
                last++;
            }
        }
        return Math.min(key.length(), last + 1);
    }

    /** Sorts the new names, and gives the strangers the numbers that they will have. */
    private static List<byte[]> number(NumberedKeySet newNames, int first, List<Stranger> strangers) {
        List<Integer> rows = IntStream.range(0, newNames.size())
                .boxed()
                .sorted(newNames::compare)
                .toList();
        int[] numbers = new int[rows.size()];
        for (int rank = 0; rank < numbers.length; rank++) {
            numbers[rows.get(rank)] = first + rank;
        }
        for (Stranger stranger : strangers) {
            int[] names = stranger.names;
            Arrays.setAll(names, column -> names[column] < 0 ? numbers[~names[column]] : names[column]);
        }
        return rows.stream().map(newNames::get).toList();
    }

    private static TableCellBuffer list(KeyedTotals cells, long[] slotsAndRows) {
        var listing = new TableCellBuffer(cells.width());
        listing.reserve(cells.size());
        listing.size = cells.size();
        for (int cell = 0; cell < slotsAndRows.length; cell++) {
            listing.slots[cell] = (int) (slotsAndRows[cell] >>> 32);
            for (int measure = 0; measure < cells.width(); measure++) {
                listing.column(measure)[cell] = cells.get((int) slotsAndRows[cell], measure);
            }
        }
        return listing;
    }
}
