package skycube.wire.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.KeyedTotals;
import skycube.cube.RangeSplit;
import skycube.cube.ViewShape;
import skycube.wire.KeyBloomFilter;
import skycube.wire.ProportionalLimit;
import skycube.wire.RankReply;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Coarse;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;
import skycube.wire.codec.FieldCoder.Field;

/** Codes what statuses have beyond their {@link ReportOutline}, each against the last one of its view and window. */
final class StatusCoder {
    private final FieldCoder fields;
    private final ModelMemory memory;
    private final SplitCoder splits;
    /** Coarse cells do not build on earlier ones, so each table passes for a new window. */
    private long coarseTables;

    StatusCoder(FieldCoder fields, ModelMemory memory) {
        this.fields = fields;
        this.memory = memory;
        splits = new SplitCoder(fields, memory);
    }

    /** Most reports have nothing to add, and share their outline's list. */
    List<Status> code(ViewCoder.Known view, ReportOutline outline, List<Status> given) {
        List<Status> statuses = outline.statuses();
        boolean isShared = true;
        for (int index = 0; index < statuses.size(); index++) {
            Status status = statuses.get(index);
            if (status.withheld() != null || !status.splits().isEmpty()) {
                statuses = isShared ? new ArrayList<>(statuses) : statuses;
                isShared = false;
                statuses.set(index, complete(view, status, index < given.size() ? given.get(index) : null));
            }
        }
        return statuses;
    }

    private Status complete(ViewCoder.Known view, Status outline, @Nullable Status given) {
        int cue = HashedBitModel.of(
                HashedBitModel.of(view.number, outline.window().start()),
                outline.window().end());
        Withheld withheld =
                outline.withheld() == null ? null : withheld(view, cue, given == null ? null : given.withheld());
        if (!outline.hasReplies()) {
            return ReportOutline.with(outline, withheld, List.of(), List.of());
        }
        // Format 9 knows no ranks, and never has an empty list of splits here. So that says that ranks follow, and then
        // the splits.
        Status replies = given == null ? outline : given;
        List<RangeSplit> alone = splits.code(replies.ranks().isEmpty() ? replies.splits() : List.of());
        if (!alone.isEmpty()) {
            return ReportOutline.with(outline, withheld, alone, List.of());
        }
        List<RankReply> ranks = fields.list(
                fields.number(Field.SPLITS, 1, replies.ranks().size()),
                replies.ranks(),
                RankReply.WITHOUT_HISTOGRAMS,
                this::rankReply);
        return ReportOutline.with(outline, withheld, splits.code(replies.splits()), ranks);
    }

    private Withheld withheld(ViewCoder.Known view, int cue, @Nullable Withheld given) {
        ViewShape shape = view.shape;
        Withheld withheld = given != null ? given : new Withheld(shape.identities(), shape.identities(), false, null);
        return new Withheld(
                totals(Field.CAP, shape, HashedBitModel.of(cue, 1), withheld.caps()),
                totals(Field.TOTAL, shape, HashedBitModel.of(cue, 2), withheld.totals()),
                fields.flag(Field.PRESSED, 0, withheld.pressed()),
                fields.flag(Field.COARSE, 0, withheld.coarse() != null) ? coarse(view, cue, withheld.coarse()) : null,
                relativeCaps(view, withheld.relativeCaps()),
                fields.flag(Field.KEY_FILTER, 0, withheld.keys() != null) ? keyFilter(withheld.keys()) : null);
    }

    /** Its millions of slots would take too long one by one, so it crosses as it writes itself. */
    private KeyBloomFilter keyFilter(@Nullable KeyBloomFilter given) {
        RangeCoder coder = fields.coder();
        byte[] written =
                given == null ? new byte[0] : given.write(new ByteWriter()).toArray();
        KeyBloomFilter filter = KeyBloomFilter.read(new ByteReader(verbatim(Field.KEY_FILTER, written)));
        coder.spend((1 << filter.bits()) / Byte.SIZE);
        return filter;
    }

    private RankReply rankReply(RankReply given) {
        byte[] bytes = verbatim(Field.RANK_REPLY, given.write(new ByteWriter()).toArray());
        fields.coder().witness(Arrays.hashCode(bytes));
        return RankReply.read(new ByteReader(bytes));
    }

    private byte[] verbatim(Field field, byte[] written) {
        RangeCoder coder = fields.coder();
        int length = fields.below(field, 1, (int) Status.MAX_DETAIL_BYTES, written.length);
        coder.spend(length);
        byte[] bytes = Arrays.copyOf(written, length);
        for (int at = 0; at < length; at++) {
            bytes[at] = (byte) coder.bits(Byte.SIZE, bytes[at]);
        }
        return bytes;
    }

    /** A view's caps seldom change in anything but their offsets. */
    private List<RelativeCap> relativeCaps(ViewCoder.Known view, List<RelativeCap> given) {
        var caps = new RelativeCap[fields.below(Field.RELATIVE_CAP, 0, RelativeCap.MAX_COUNT + 1, given.size())];
        for (int i = 0; i < caps.length; i++) {
            RelativeCap cap = i < given.size() ? given.get(i) : new RelativeCap(0, ProportionalLimit.NONE);
            int cue = HashedBitModel.of(view.number, i);
            int measure = (int) echoed(cue, 1, cap.measure());
            int per = (int) echoed(cue, 2, cap.proportion().per());
            float factor = Float.intBitsToFloat(
                    (int) echoed(cue, 3, Float.floatToIntBits(cap.proportion().factor())));
            caps[i] = new RelativeCap(
                    measure,
                    new ProportionalLimit(
                            per, factor, echoed(cue, 4, cap.proportion().offset())));
        }
        return List.of(caps);
    }

    private long echoed(int cue, int part, long value) {
        return fields.echo(
                Field.RELATIVE_CAP,
                HashedBitModel.of(cue, part),
                value,
                number -> fields.number(Field.RELATIVE_CAP, part, number));
    }

    private Coarse coarse(ViewCoder.Known view, int cue, @Nullable Coarse given) {
        ViewShape shape = view.shape;
        TableCodingModel lane = memory.lane(
                fields.coder(),
                new TableCodingModel.Id(view.number, 0, TableCodingModel.WHOLE_KEYS, TableCodingModel.COARSE),
                shape.keys(),
                shape.folds());
        return new Coarse(
                lane.code(
                                fields.coder(),
                                given == null ? null : given.cells(),
                                new TableContext(false, ++coarseTables, 0, new SharedTrafficVolume()))
                        .copyTo(new KeyedTotals(shape.folds())),
                totals(Field.CAP, shape, HashedBitModel.of(cue, 3), given == null ? shape.identities() : given.caps()));
    }

    /** Each is coded as its change, in a context of how large the change before it was. */
    private long[] totals(Field field, ViewShape shape, int cue, long[] totals) {
        fields.coder().spend(8L * shape.width());
        long[] result = new long[shape.width()];
        for (int measure = 0; measure < result.length; measure++) {
            long last =
                    fields.recall(cue + 2 * measure, shape.folds().get(measure).identity());
            long lastSize = fields.recall(cue + 2 * measure + 1, -1 - measure);
            long change = fields.signed(field, (int) lastSize, totals[measure] - last);
            fields.remember(
                    cue + 2 * measure + 1, change == 0 ? lastSize | 128 : Long.numberOfLeadingZeros(Math.abs(change)));
            result[measure] = fields.remember(cue + 2 * measure, last + change);
        }
        return result;
    }
}
