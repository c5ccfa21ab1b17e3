package skycube.cube.aggregate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Totals;
import skycube.cube.ViewShape;

/**
 * Splits the first part of {@link EncodedTotals} by a hash of the groups' keys, without building a table. A group's histograms go
 * with it. Safe for any thread.
 */
public final class TotalsPartitioner {
    private static final int BITS = 7;
    public static final int PARTITIONS = 1 << BITS;

    private final ViewShape shape;
    private final int round;

    /** @param round from 0 to 3. Each splits by other bits, so that a partition can be split again */
    public TotalsPartitioner(ViewShape shape, int round) {
        this.shape = shape;
        this.round = round;
    }

    /** By partition, the totals of its groups in the same form. */
    public List<byte[]> split(byte[] totals) {
        byte[] bytes = EncodedTotals.unpack(totals);
        var in = new ByteReader(bytes);
        ByteWriter[] out = Stream.generate(() -> new ByteWriter(bytes.length / PARTITIONS * 5 / 4))
                .limit(PARTITIONS)
                .toArray(ByteWriter[]::new);
        int beforeNulls = ViewShape.widthBeforeNulls(shape.folds());
        int[] ofGroups = copyKeys(bytes, in, false, out);
        copyColumns(in, shape.folds().subList(0, beforeNulls), ofGroups, out);
        for (int distribution = 0; distribution < shape.distributions(); distribution++) {
            copyColumns(in, List.of(Fold.COUNT), copyKeys(bytes, in, true, out), out);
        }
        if (in.remaining() > 0) {
            copyColumns(in, shape.folds().subList(beforeNulls, shape.width()), ofGroups, out);
        }
        return Arrays.stream(out)
                .map(part -> EncodedTotals.pack(part.toArray()))
                .toList();
    }

    /** Returns each row's partition. */
    private int[] copyKeys(byte[] bytes, ByteReader in, boolean hasBuckets, ByteWriter[] out) {
        int[] partitions = new int[in.count()];
        int[] starts = new int[partitions.length + 1];
        int[] rows = new int[PARTITIONS];
        for (int row = 0; row < partitions.length; row++) {
            starts[row] = bytes.length - in.remaining();
            int length = in.count();
            int key = in.skip(length);
            int groupLength = hasBuckets
                    ? GroupKeyBuilder.skip(shape.keys(), Arrays.copyOfRange(bytes, key, key + length))
                    : length;
            partitions[row] =
                    NumberedKeySet.spareHashBits(bytes, key, groupLength) >>> (BITS * round) & (PARTITIONS - 1);
            rows[partitions[row]]++;
        }
        starts[partitions.length] = bytes.length - in.remaining();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            out[partition].varint(rows[partition]);
        }
        for (int row = 0; row < partitions.length; row++) {
            out[partitions[row]].raw(bytes, starts[row], starts[row + 1] - starts[row]);
        }
        return partitions;
    }

    private static void copyColumns(ByteReader in, List<Fold> folds, int[] partitions, ByteWriter[] out) {
        var one = new Totals(folds);
        one.ensure(0);
        for (int measure = 0; measure < folds.size(); measure++) {
            for (int partition : partitions) {
                one.clear(0);
                one.read(0, measure, in);
                one.write(0, measure, out[partition]);
            }
        }
    }
}
