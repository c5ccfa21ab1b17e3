package skycube.lab.traffic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Draws from a discrete distribution in constant time (Walker's alias method, built as Vose does). */
final class AliasTable {
    private final float[] keep;
    private final int[] alias;

    AliasTable(double[] weights) {
        int size = weights.length;
        keep = new float[size];
        alias = IntStream.range(0, size).toArray();
        double mean = Arrays.stream(weights).sum() / size;
        double[] heights = Arrays.stream(weights).map(weight -> weight / mean).toArray();
        var low = new IntArrayList();
        var high = new IntArrayList();
        for (int index = 0; index < size; index++) {
            (heights[index] < 1 ? low : high).push(index);
        }
        while (!low.isEmpty() && !high.isEmpty()) {
            int filled = low.popInt();
            int donor = high.popInt();
            keep[filled] = (float) heights[filled];
            alias[filled] = donor;
            heights[donor] -= 1 - heights[filled];
            (heights[donor] < 1 ? low : high).push(donor);
        }
    }

    int draw(long roll) {
        int column = (int) ((roll >>> 32) * keep.length >>> 32);
        return HashedRandom.unit(roll << 32) < keep[column] ? column : alias[column];
    }
}
