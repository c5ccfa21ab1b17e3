package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Column;
import skycube.cube.DistributionValueRange;
import skycube.cube.GroupKey;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.HistogramBuckets;
import skycube.cube.NumberedKeySet;
import skycube.cube.RangeSplit;
import skycube.cube.RangeSplit.Piece;
import skycube.wire.codec.FieldCoder.Field;

/** Codes splits. Their pieces lie on a grid within the range, and hold about as many values each. */
final class SplitCoder {
    private static final RangeSplit NO_SPLIT =
            new RangeSplit(new DistributionValueRange(0, new GroupKey(new byte[0]), 0, 0), List.of());
    private static final Piece NO_PIECE = new Piece(0, 0, 0);

    private final ForecastCoder forecast = new ForecastCoder();
    private final FieldCoder fields;
    private final ModelMemory memory;

    SplitCoder(FieldCoder fields, ModelMemory memory) {
        this.fields = fields;
        this.memory = memory;
    }

    List<RangeSplit> code(List<RangeSplit> splits) {
        return fields.list(fields.number(Field.SPLITS, 0, splits.size()), splits, NO_SPLIT, split -> {
            DistributionValueRange range = range(split.range());
            return new RangeSplit(range, pieces(range, split.pieces()));
        });
    }

    private DistributionValueRange range(DistributionValueRange range) {
        int distribution = (int) fields.number(Field.RANGE, 0, range.distribution());
        var group = new GroupKey(group(range.group().bytes()));
        int bucket = range.low() >= 0 && range.low() <= Column.MAX_INTEGER ? HistogramBuckets.of(range.low()) : 0;
        if (fields.flag(
                Field.RANGE,
                0,
                HistogramBuckets.low(bucket) == range.low() && HistogramBuckets.high(bucket) == range.high())) {
            bucket = fields.below(Field.RANGE, 1, HistogramBuckets.COUNT, bucket);
            return new DistributionValueRange(
                    distribution, group, HistogramBuckets.low(bucket), HistogramBuckets.high(bucket));
        }
        long low = fields.number(Field.RANGE, 2, range.low());
        return new DistributionValueRange(
                distribution, group, low, low + fields.number(Field.RANGE, 3, range.high() - range.low()));
    }

    /** A group of one column is a name that has crossed already. */
    private byte[] group(byte[] group) {
        NameDictionary names = memory.names;
        if (fields.flag(Field.RANGE, 1, group.length == 0)) {
            return new byte[0];
        }
        int name = group.length == 0 ? NumberedKeySet.ABSENT : names.find(group, 0, group.length);
        if (fields.flag(Field.RANGE, 2, name != NumberedKeySet.ABSENT)) {
            var key = new GroupKeyBuilder();
            names.snapshot().appendTo(key, (int) fields.coder().uniform(names.size(), name));
            fields.coder().spend(key.length());
            return key.toArray();
        }
        return names.spell(fields.coder(), group);
    }

    private List<Piece> pieces(DistributionValueRange range, List<Piece> pieces) {
        long size = fields.number(Field.PIECES, 0, pieces.size());
        if (fields.flag(Field.PIECES, 0, isOnGrid(range, 1, pieces))) {
            return onGrid(range, 1, size, pieces);
        }
        if (fields.flag(Field.PIECES, 1, isOnGrid(range, RangeSplit.pieceWidth(range), pieces))) {
            return onGrid(range, RangeSplit.pieceWidth(range), size, pieces);
        }
        return fields.list(
                size,
                pieces,
                NO_PIECE,
                piece -> new Piece(
                        fields.number(Field.PIECES, 1, piece.low()),
                        fields.number(Field.PIECES, 1, piece.high()),
                        fields.number(Field.PIECES, 2, piece.count())));
    }

    private static boolean isOnGrid(DistributionValueRange range, long width, List<Piece> pieces) {
        return width > 0
                && pieces.stream()
                        .allMatch(piece -> (piece.low() - range.low()) % width == 0
                                && piece.high() == Math.min(range.high(), piece.low() + width - 1));
    }

    private List<Piece> onGrid(DistributionValueRange range, long width, long size, List<Piece> pieces) {
        RangeCoder coder = fields.coder();
        RangeCoder.require(width > 0, "pieces without width");
        long places = (range.high() - range.low()) / width + 1;
        var result = new ArrayList<Piece>();
        long next = 0;
        float total = 0;
        for (Piece piece : fields.list(size, pieces, NO_PIECE, piece -> piece)) {
            int done = result.size();
            float evenGap = Math.max(0, places - next - (size - done)) / (size - done + 1f);
            long place = (piece.low() - range.low()) / width;
            next += forecast.code(coder, evenGap, evenGap * (1 + evenGap), 0, place - next);
            long low = coder.witness(range.low() + next++ * width);
            long count = coder.witness(count(done, total, piece.count()));
            total += Math.max(0, count);
            result.add(new Piece(low, Math.min(range.high(), low + width - 1), count));
        }
        return result;
    }

    private long count(int done, float total, long count) {
        if (done == 0) {
            return fields.number(Field.PIECES, 3, count);
        }
        float mean = total / done;
        return forecast.code(fields.coder(), mean, mean + mean / done, 1, count);
    }
}
