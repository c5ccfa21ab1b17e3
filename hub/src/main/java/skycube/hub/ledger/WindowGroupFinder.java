package skycube.hub.ledger;

import static skycube.cube.NumberedKeySet.ABSENT;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.NumberedCells;

/**
 * Finds the window's group for each cell that a site sends for the first time. A large table goes by its {@link ViewKeyNumbers}, and any
 * other by the keys' names. Several threads may {@link #find} at once, but only one may {@link #add}, while none finds.
 */
final class WindowGroupFinder {
    /** A chain that knows fewer keys of a view is not worth an array of numbers. */
    private static final int LEAST_NUMBERED_KEYS = 128;

    private static final int[] NONE = {};

    private final NumberedKeySet keys;
    private final ViewShape shape;
    private final Supplier<ViewKeyNumbers> numbersOfView;
    /** Null until a large table comes. */
    private @Nullable ViewKeyNumbers numbers;
    /** By the view's number of a key, one more than its group here, or 0 if that is not known. */
    private int[] groupsByNumber = NONE;

    WindowGroupFinder(NumberedKeySet keys, ViewShape shape, Supplier<ViewKeyNumbers> numbersOfView) {
        this.keys = keys;
        this.shape = shape;
        this.numbersOfView = numbersOfView;
    }

    /** How many groups the window has. */
    int size() {
        return keys.size();
    }

    Optional<ViewKeyNumbers> numbers() {
        return Optional.ofNullable(numbers);
    }

    /** The view's numbers count in full for each of its windows. */
    long heapBytes() {
        return (long) Integer.BYTES * groupsByNumber.length + (numbers == null ? 0 : numbers.heapBytes());
    }

    /**
     * Fills in the cells whose groups the window has, and returns whether that was all.
     *
     * @param places by cell, its group or its {@link HistogramCells number in a histogram}, or {@link NumberedKeySet#ABSENT}
     */
    boolean find(NumberedCells cells, boolean isHistogram, long[] places) {
        return numbers != null && goesByNumber(cells, isHistogram, numbers)
                ? findByNumber(cells, numbers, places)
                : placeByName(cells, isHistogram, places, false);
    }

    /** Fills in all cells that {@link #find} has left, and adds their groups to the window. */
    void add(NumberedCells cells, boolean isHistogram, long[] places) {
        numbers = numbers == null && isLarge(cells, isHistogram) ? numbersOfView.get() : numbers;
        if (numbers != null && goesByNumber(cells, isHistogram, numbers)) {
            addByNumber(cells, numbers, places);
        }
        var _ = placeByName(cells, isHistogram, places, true);
    }

    private static boolean isLarge(NumberedCells cells, boolean isHistogram) {
        return !isHistogram && cells.keys().size() >= LEAST_NUMBERED_KEYS;
    }

    private static boolean goesByNumber(NumberedCells cells, boolean isHistogram, ViewKeyNumbers numbers) {
        return isLarge(cells, isHistogram) && !numbers.isFull();
    }

    private boolean findByNumber(NumberedCells cells, ViewKeyNumbers numbers, long[] places) {
        int[] known = numbers.knownOf(cells.keys());
        int[] ofChain = cells.numbers();
        var key = new GroupKeyBuilder();
        boolean hasAll = true;
        for (int cell = 0; cell < places.length; cell++) {
            if (places[cell] == ABSENT) {
                if (known[ofChain[cell]] == 0) {
                    known[ofChain[cell]] = numbers.find(cells.key(cell, key)) + 1;
                }
                places[cell] = groupOf(known[ofChain[cell]] - 1);
                hasAll &= places[cell] != ABSENT;
            }
        }
        return hasAll;
    }

    /** It stops once the numbers are used up. */
    private void addByNumber(NumberedCells cells, ViewKeyNumbers numbers, long[] places) {
        int[] known = numbers.knownOf(cells.keys());
        int[] ofChain = cells.numbers();
        var key = new GroupKeyBuilder();
        for (int cell = 0; cell < places.length; cell++) {
            if (places[cell] == ABSENT) {
                if (known[ofChain[cell]] == 0) {
                    if (numbers.isFull()) {
                        break;
                    }
                    known[ofChain[cell]] = numbers.add(cells.key(cell, key)) + 1;
                }
                int number = known[ofChain[cell]] - 1;
                if (groupOf(number) == ABSENT) {
                    if (number >= groupsByNumber.length) {
                        groupsByNumber = Arrays.copyOf(groupsByNumber, numbers.size() + numbers.size() / 4);
                    }
                    groupsByNumber[number] = keys.add(cells.key(cell, key).bytes(), 0, key.length()) + 1;
                }
                places[cell] = groupOf(number);
            }
        }
        numbers.onWindowGrown(keys.size());
    }

    private int groupOf(int number) {
        return number == ABSENT || number >= groupsByNumber.length ? ABSENT : groupsByNumber[number] - 1;
    }

    private boolean placeByName(NumberedCells cells, boolean isHistogram, long[] places, boolean adds) {
        var key = new GroupKeyBuilder();
        boolean hasAll = true;
        for (int cell = 0; cell < places.length; cell++) {
            if (places[cell] == ABSENT) {
                byte[] name = cells.key(cell, key).bytes();
                int length = isHistogram ? GroupKeyBuilder.skip(shape.keys(), name) : key.length();
                int group = adds ? keys.add(name, 0, length) : keys.find(name, 0, length);
                hasAll &= group != ABSENT;
                places[cell] = isHistogram && group != ABSENT
                        ? HistogramCells.cellOf(group, (int) GroupKeyBuilder.integerAt(name, length))
                        : group;
            }
        }
        return hasAll;
    }
}
