package skycube.hub.answers.stored;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.columns.KeyFilter;
import skycube.cube.columns.KeyFilter.Range;
import skycube.cube.columns.TaggedValues;

/**
 * What a reader knows of an {@link Archive}'s block without reading it.
 *
 * @param outputs a range for each of the plan's outputs. Only those of group columns say anything
 */
record BlockRanges(int rows, List<Range> outputs) {
    static final Range NONE = new Range(null, null, 0);

    /** About how many rows pass. It is 0 only if none does. */
    double rowsThatPass(KeyFilter filter) {
        return rows * filter.shareOf(outputs::get);
    }

    static byte[] toBytes(List<BlockRanges> blocks) {
        var out = new ByteWriter();
        return out.list(blocks, block -> out.varint(block.rows).list(block.outputs, range -> write(range, out)))
                .toArray();
    }

    static List<BlockRanges> listOf(byte[] bytes) {
        var in = new ByteReader(bytes);
        return in.list(() -> new BlockRanges(in.below(Integer.MAX_VALUE), in.list(() -> readRange(in))));
    }

    private static void write(Range range, ByteWriter out) {
        out.varint(range.distinct());
        TaggedValues.write(range.least(), out);
        TaggedValues.write(range.greatest(), out);
    }

    private static Range readRange(ByteReader in) {
        int distinct = in.below(Integer.MAX_VALUE);
        return new Range(TaggedValues.read(in), TaggedValues.read(in), distinct);
    }
}
