package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares a large table its counts if other views have sent them. Listings with the same keys and filter count the same records, so one's
 * table equals another's, or the sum or difference of a few if their refreshes or windows differ. Such a table is coded as
 *
 * <pre>
 * 1, and for each table that is kept, newest first: whether it is a term, and if so whether it is subtracted
 * </pre>
 *
 * Any other has a 0, and for how many more such tables it is kept. An encoder keeps a table only if its lane's earlier ones were of use,
 * so a hub holds none for a listing that has no sibling. It checks each sum cell by cell, so no guess of its own can change a count.
 */
final class RecentCounts {
    /** How many of the tables that were coded in full are remembered. */
    static final int MAX_TABLES = 12;

    private static final int LIFETIME = HashedBitModel.of(0, 601);
    private static final int TERM = HashedBitModel.of(0, 602);

    /** What an encoder has learned of how long one lane's tables are worth keeping. */
    static final class Usefulness {
        /** After so many of a lane's tables without a match, it keeps none. */
        private static final int PATIENCE = 32;

        private int lifetime = 2;
        private int tablesLeft = 2;
        /** A bit for each of the lane's last two tables that is set if it was a sum. Both ends know these. */
        private int history;

        private void onMatch(int age) {
            lifetime = Math.max(lifetime, age + 1);
            tablesLeft = PATIENCE;
        }

        private int nextLifetime() {
            lifetime = tablesLeft > 0 ? lifetime : 0;
            tablesLeft = Math.max(0, tablesLeft - 1);
            return lifetime;
        }
    }

    private static final class Entry {
        final Usefulness lane;
        /** Only an encoder has it. */
        final long fingerprint;

        int lifetime;

        @Nullable
        CountsByKey counts;

        Entry(Usefulness lane, long fingerprint) {
            this.lane = lane;
            this.fingerprint = fingerprint;
        }
    }

    /** The newest is first, so an entry's index is its age. */
    private final List<Entry> entries = new ArrayList<>();

    private final HashedBitModel odds;
    private final long budgetBytes;

    RecentCounts(HashedBitModel odds, long budgetBytes) {
        this.odds = odds;
        this.budgetBytes = budgetBytes;
    }

    /** Codes whether the table's counts are a sum of kept ones. If so it returns them by slot, and else the caller must {@link #add} it. */
    long @Nullable [] code(RangeCoder coder, Usefulness lane, KnownKeys roster, TableCellBuffer listing) {
        int[] signs = coder instanceof RangeEncoder ? findTerms(lane, roster, listing) : null;
        long[] counts = signs == null ? null : sum(signs, roster);
        boolean isSum = odds.bit(coder, TERM, TERM + 1 + lane.history, counts != null && listing.hasCounts(counts));
        lane.history = (lane.history << 1 & 3) | (isSum ? 1 : 0);
        if (!isSum) {
            return null;
        }
        int[] coded = new int[entries.size()];
        for (int age = 0; age < coded.length; age++) {
            if (entries.get(age).counts instanceof CountsByKey kept) {
                long sign = odds.signed(coder, ~TERM, ~TERM + 1 + age, signs == null ? 0 : signs[age]);
                RangeCoder.require(sign >= -1 && sign <= 1, "a multiple of a table");
                coded[age] = (int) sign;
                coder.spend(sign == 0 ? 0 : kept.size());
            }
        }
        return counts == null ? sum(coded, roster) : counts;
    }

    /** Remembers a table whose counts have just been coded in full. */
    void add(RangeCoder coder, Usefulness lane, KnownKeys roster, TableCellBuffer listing) {
        boolean isEncoding = coder instanceof RangeEncoder;
        long lifetime = odds.number(coder, LIFETIME, ~LIFETIME, isEncoding ? lane.nextLifetime() : 0);
        RangeCoder.require(lifetime >= 0 && lifetime <= MAX_TABLES, "a table that is kept too long");
        var entry = new Entry(lane, isEncoding ? CountsByKey.fingerprint(roster, listing) : 0);
        if (lifetime > 0 && CountsByKey.bytes(listing.size, roster.columns) <= budgetBytes) {
            entry.lifetime = (int) lifetime;
            entry.counts = CountsByKey.of(roster, listing);
        }
        entries.addFirst(entry);
        dropOld();
    }

    /** Call it when the names get other numbers. */
    void clear() {
        entries.clear();
    }

    private void dropOld() {
        if (entries.size() > MAX_TABLES) {
            entries.removeLast();
        }
        long bytes = 0;
        for (int age = 0; age < entries.size(); age++) {
            Entry entry = entries.get(age);
            if (entry.counts instanceof CountsByKey kept) {
                bytes += CountsByKey.bytes(kept.size(), kept.columns());
                entry.counts = age < entry.lifetime && bytes <= budgetBytes ? kept : null;
            }
        }
    }

    /** Returns each entry's sign in a sum of kept tables that seems to give this one. Tables that were not kept teach their lanes. */
    private int @Nullable [] findTerms(Usefulness lane, KnownKeys roster, TableCellBuffer listing) {
        long wanted = CountsByKey.fingerprint(roster, listing);
        int[] ofKept = SignedSubsetSum.find(
                entries.stream()
                        .mapToLong(entry -> entry.counts == null ? 0 : entry.fingerprint)
                        .toArray(),
                wanted);
        int[] signs = ofKept != null
                ? ofKept
                : SignedSubsetSum.find(
                        entries.stream().mapToLong(entry -> entry.fingerprint).toArray(), wanted);
        for (int age = 0; signs != null && age < signs.length; age++) {
            if (signs[age] != 0) {
                // Either lane may go first in the next round.
                entries.get(age).lane.onMatch(age);
                lane.onMatch(age);
            }
        }
        return ofKept;
    }

    private long[] sum(int[] signs, KnownKeys roster) {
        long[] bySlot = new long[roster.size()];
        var slots = new SlotIndex(roster);
        for (int age = 0; age < signs.length; age++) {
            if (signs[age] != 0 && entries.get(age).counts instanceof CountsByKey kept) {
                kept.addTo(bySlot, signs[age], slots);
            }
        }
        return bySlot;
    }
}
