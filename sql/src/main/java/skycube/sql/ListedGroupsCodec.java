package skycube.sql;

import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;

/**
 * The totals of a listing and of its parts as blocks of bytes, without their keys. It keeps no row alive. The bytes mean
 * something only to the codec that wrote them, and whoever stores that gives them a version.
 *
 * <pre>
 * codec  the plan's text and fingerprint; the number of slots; which of them are exact, as bits
 * block  the number of places; for each, twice the step from the row before, plus one if it is in doubt;
 *        then slot after slot: for each place its low end, and unless the slot is exact, how far above that the high one is;
 *        then for each place that has large sums: how far into the block it is, and their slots and ends
 * </pre>
 */
public final class ListedGroupsCodec {
    private final CompiledPlan plan;
    private final int slots;
    private final BitSet oneEnded;

    public ListedGroupsCodec(ListedGroups listing) {
        this(listing.plan, listing.groups.low().length, new BitSet());
        IntStream.range(0, slots).filter(listing::hasOneEnd).forEach(oneEnded::set);
    }

    private ListedGroupsCodec(CompiledPlan plan, int slots, BitSet oneEnded) {
        this.plan = plan;
        this.slots = slots;
        this.oneEnded = oneEnded;
    }

    /** @throws SqlException if the text no longer fits the schema */
    public static ListedGroupsCodec read(Schema schema, ByteReader in) {
        CompiledPlan plan = Compiler.compile(schema, in.text());
        int slots = plan.view().measures().size() + plan.percentiles().size();
        if (plan.fingerprint() != in.fixed() || slots != in.varint()) {
            throw new CorruptException("the listing's query now compiles to another plan");
        }
        return new ListedGroupsCodec(plan, slots, BitSet.valueOf(in.bytes()));
    }

    public void write(ByteWriter out) {
        out.text(plan.sql()).fixed(plan.withMark(0).fingerprint()).varint(slots).bytes(oneEnded.toByteArray());
    }

    public byte[] encode(ListedGroups listing, int from, int to) {
        int[] rows = listing.rows;
        var out = new ByteWriter((to - from) * (1 + 4 * slots)).varint(to - from);
        for (int place = from, before = 0; place < to; before = rows[place++]) {
            out.signed(2L * (rows[place] - before) + (listing.maybe.get(rows[place]) ? 1 : 0));
        }
        for (int slot = 0; slot < slots; slot++) {
            long[] low = listing.groups.low()[slot];
            long[] high = listing.groups.high()[slot];
            boolean hasHigh = !oneEnded.get(slot);
            for (int place = from; place < to; place++) {
                out.signed(low[rows[place]]);
                if (hasHigh) {
                    out.signed(high[rows[place]] - low[rows[place]]);
                }
            }
        }
        for (int place = from; place < to; place++) {
            if (listing.groups.large().has(rows[place])) {
                listing.groups.large().write(rows[place], out.varint(place - from));
            }
        }
        return out.toArray();
    }

    /** Takes blocks until it has that many places. */
    public ListedGroups decode(NumberedKeySet keys, int count, Supplier<byte[]> blocks) {
        long[][] low = new long[slots][keys.size()];
        long[][] high = IntStream.range(0, slots)
                .mapToObj(slot -> oneEnded.get(slot) ? low[slot] : new long[keys.size()])
                .toArray(long[][]::new);
        var listing = new ListedGroups(plan, new BoundedGroups(keys, low, high, null), new int[count], new BitSet());
        for (int place = 0; place < count; ) {
            place = decodeInto(listing, place, new ByteReader(blocks.get()));
        }
        return listing;
    }

    /** Returns the place after the block's last. */
    private int decodeInto(ListedGroups listing, int from, ByteReader in) {
        int[] rows = listing.rows;
        int to = from + in.count();
        for (int place = from, before = 0; place < to; before = rows[place++]) {
            long step = in.signed();
            rows[place] = before + (int) (step >> 1);
            if ((step & 1) != 0) {
                listing.maybe.set(rows[place]);
            }
        }
        for (int slot = 0; slot < slots; slot++) {
            long[] low = listing.groups.low()[slot];
            long[] high = listing.groups.high()[slot];
            boolean hasHigh = !oneEnded.get(slot);
            for (int place = from; place < to; place++) {
                low[rows[place]] = in.signed();
                if (hasHigh) {
                    high[rows[place]] = low[rows[place]] + in.signed();
                }
            }
        }
        while (in.remaining() > 0) {
            listing.groups.large().read(rows[from + in.below(to - from)], in);
        }
        return to;
    }
}
