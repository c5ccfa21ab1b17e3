package skycube.hub.ledger;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteWriter;
import skycube.hub.ledger.SiteQuota.Usage;
import skycube.hub.model.StoreTable;

/**
 * Remembers where the disk has windows of which the {@link WindowCache} keeps nothing in memory, not even their entries of the
 * index. They are grouped into <em>shelves</em>, each for one view and 4.7 hours of starts, so a day's absence takes five shelves
 * for each view. Workers may call {@link #mayHave} while the hub's thread waits for them.
 */
final class ShelvedWindows {
    /** The starts of one shelf's windows differ only in so many last bytes, so the keys of its entries have a common prefix. */
    private static final int SHELF_BYTES = 3;

    record ShelfId(long view, long number) {
        private static final Comparator<ShelfId> ORDER =
                Comparator.comparingLong(ShelfId::view).thenComparingLong(ShelfId::number);

        static ShelfId of(WindowId id) {
            return new ShelfId(id.view(), id.window().start() >> (Byte.SIZE * SHELF_BYTES));
        }

        /** The keys of its windows' entries in the index begin with this. */
        byte[] prefix() {
            ByteWriter key = StoreTable.WINDOW_INDEX.key().fixed(view).fixed(number << (Byte.SIZE * SHELF_BYTES));
            return Arrays.copyOf(key.toArray(), key.size() - SHELF_BYTES);
        }
    }

    private static final class Shelf {
        long lastStart = Long.MIN_VALUE;
        boolean mayHaveTotals;

        /** A site whose coverage mark keeps entries here for windows whose totals are gone. */
        @Nullable
        String keptFor;

        /** By site. It does not fall while the shelf lasts. */
        final Map<String, Long> chargedBytes = new HashMap<>(2);
    }

    private final Map<ShelfId, Shelf> shelves = new HashMap<>();

    /** By site, the sum over all shelves. */
    private final Map<String, Long> chargedBytes = new HashMap<>();

    boolean mayHave(WindowId id) {
        return !shelves.isEmpty()
                && shelves.get(ShelfId.of(id)) instanceof Shelf shelf
                && id.window().start() <= shelf.lastStart;
    }

    void add(WindowId id, WindowCostAttribution charge) {
        Shelf shelf = shelfFor(id);
        shelf.mayHaveTotals = true;
        if (charge.usage().diskBytes() > 0) {
            shelf.chargedBytes.merge(charge.site(), charge.usage().diskBytes(), Long::sum);
            chargedBytes.merge(charge.site(), charge.usage().diskBytes(), Long::sum);
        }
    }

    /** Adds a window that has no totals any more, and whose entry says so for as long as that site's coverage mark covers it. */
    void addCleared(WindowId id, String site) {
        shelfFor(id).keptFor = site;
    }

    void remove(ShelfId id) {
        if (shelves.remove(id) instanceof Shelf shelf) {
            shelf.chargedBytes.forEach((site, bytes) -> chargedBytes.merge(site, -bytes, Long::sum));
        }
    }

    List<ShelfId> all() {
        return shelves.keySet().stream().sorted(ShelfId.ORDER).toList();
    }

    /**
     * The shelves that have nothing which is still needed, and something that could be thrown away.
     *
     * @param neededFrom by view, the start of the oldest window that is not final
     * @param isAbsent whether a site is away, so that its coverage marks stay as they are
     */
    List<ShelfId> unneeded(LongUnaryOperator neededFrom, Predicate<String> isAbsent) {
        var byView = new HashMap<Long, Long>();
        return shelves.entrySet().stream()
                .filter(shelf -> shelf.getValue().mayHaveTotals
                        || !(shelf.getValue().keptFor instanceof String site && isAbsent.test(site)))
                .filter(shelf -> shelf.getValue().lastStart
                        < byView.computeIfAbsent(shelf.getKey().view, neededFrom::applyAsLong))
                .map(Map.Entry::getKey)
                .sorted(ShelfId.ORDER)
                .toList();
    }

    /** Gives each site with what its shelved windows take of the disk. */
    void forEachCharge(BiConsumer<String, Usage> visitor) {
        chargedBytes.forEach((site, bytes) -> visitor.accept(site, new Usage(bytes, 0)));
    }

    private Shelf shelfFor(WindowId id) {
        Shelf shelf = shelves.computeIfAbsent(ShelfId.of(id), _ -> new Shelf());
        shelf.lastStart = Math.max(shelf.lastStart, id.window().start());
        return shelf;
    }
}
