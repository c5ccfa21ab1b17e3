package skycube.wire.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import skycube.cube.Span;
import skycube.wire.Report.Status;
import skycube.wire.codec.FieldCoder.Field;

/** Codes a report's {@link ReportOutline} as one that a view with the same series has had at this position, or else spells it out. */
final class OutlineCoder {
    static final Span NO_WINDOW = new Span(0, 0);

    private static final ReportOutline.Part NO_BLOCK = new ReportOutline.Part(List.of(), BlockKind.WHOLE);
    private static final Status NO_STATUS = new Status(NO_WINDOW, false, Status.OPEN, 0, null, List.of());
    private static final int MAX_RECENT = 12;
    private static final int MAX_CALENDARS = 256;

    /** A longer outline is not remembered, which bounds the memory. */
    private static final int MAX_WINDOWS = 128;

    private final FieldCoder fields;
    /** By {@link ViewCoder.Known#calendar}, the latest first. */
    private final Int2ObjectOpenHashMap<List<ReportOutline>> recent = new Int2ObjectOpenHashMap<>();

    private long position;
    /** How many windows the outline has that is being spelled. */
    private int windows;

    private long lastLength;
    private long slide;

    OutlineCoder(FieldCoder fields) {
        this.fields = fields;
    }

    ReportOutline code(ViewCoder.Known view, ReportOutline wanted) {
        if (view.position != position || recent.size() > MAX_CALENDARS) {
            recent.clear();
            position = view.position;
        }
        ReportOutline outline = code(view, recent.computeIfAbsent(view.calendar, _ -> new ArrayList<>()), wanted);
        view.lastTraits = outline.traits();
        return outline;
    }

    private ReportOutline code(ViewCoder.Known view, List<ReportOutline> candidates, ReportOutline wanted) {
        for (int rank = 0; rank < candidates.size(); rank++) {
            ReportOutline candidate = candidates.get(rank);
            int detail = Math.min(rank, 2) << 8
                    | Math.min(candidates.size() - rank, 3) << 6
                    | view.lastTraits << 3
                    | candidate.traits();
            if (fields.flag(
                    Field.OUTLINE, detail, fields.coder() instanceof RangeEncoder && candidate.equals(wanted))) {
                Collections.rotate(candidates.subList(0, rank + 1), 1);
                return candidate;
            }
        }
        fields.enter(fields.coder(), view.calendar);
        ReportOutline outline = spell(view, wanted);
        fields.enter(fields.coder(), 0);
        if (windows + outline.blocks().size() <= MAX_WINDOWS) {
            candidates.addFirst(outline);
            candidates
                    .subList(Math.min(MAX_RECENT, candidates.size()), candidates.size())
                    .clear();
        }
        return outline;
    }

    private ReportOutline spell(ViewCoder.Known view, ReportOutline outline) {
        windows = 0;
        lastLength = view.series.isEmpty() ? 0 : view.series.getFirst().length();
        slide = view.series.isEmpty()
                ? Span.SLICE_MILLIS
                : Math.max(1, view.series.getFirst().slide());
        boolean slowed = fields.flag(Field.SLOWED, view.lastTraits, outline.slowed());
        var blocks = fields.list(
                fields.number(Field.BLOCKS, view.lastTraits, outline.blocks().size()),
                outline.blocks(),
                NO_BLOCK,
                block -> block(view, block));
        int detail = Math.min(blocks.size(), 3) << 3
                | (blocks.isEmpty() ? 0 : blocks.getFirst().regime().ordinal());
        return new ReportOutline(
                slowed,
                blocks,
                fields.list(
                        fields.number(Field.STATUSES, detail, outline.statuses().size()),
                        outline.statuses(),
                        NO_STATUS,
                        status -> status(detail, status)));
    }

    private ReportOutline.Part block(ViewCoder.Known view, ReportOutline.Part block) {
        BlockKind regime = BlockKind.values()[
                fields.below(
                        Field.REGIME,
                        view.lastTraits,
                        BlockKind.values().length,
                        block.regime().ordinal())];
        long size =
                fields.number(Field.WINDOWS, regime.ordinal(), block.windows().size());
        return new ReportOutline.Part(
                fields.list(size, block.windows(), NO_WINDOW, window -> window(0, window)), regime);
    }

    private Status status(int detail, Status status) {
        Span window = window(1, status.window());
        long sealedAt = sealedAt(window, status.sealedAt());
        int state = detail << 1 | (sealedAt == Status.OPEN ? 1 : 0);
        int cue = HashedBitModel.of(HashedBitModel.of(0, window.start()), window.end());
        boolean isNew = fields.remember(cue, fields.recall(cue, position)) == position;
        return new Status(
                window,
                fields.flag(Field.FRESH, state << 1 | (isNew ? 1 : 0), status.fresh()),
                sealedAt,
                fields.echo(Field.LATE, cue, status.late(), value -> fields.number(Field.LATE, 0, value)),
                fields.below(Field.SILENT_PRODUCERS, 0, Status.MAX_SILENT_PRODUCERS + 1, status.silentProducers()),
                fields.flag(Field.WITHHOLDS, state, status.withheld() != null) ? ReportOutline.WITHHOLDS : null,
                fields.flag(Field.SPLITS, state, !status.splits().isEmpty()) ? ReportOutline.HAS_SPLITS : List.of());
    }

    /** One seal closes all the windows that end together. */
    private long sealedAt(Span window, long sealedAt) {
        return fields.echo(
                Field.SEALED_AT,
                HashedBitModel.of(0, window.end()),
                sealedAt,
                value -> fields.flag(Field.OPEN, 0, value == Status.OPEN)
                        ? Status.OPEN
                        : position - fields.signed(Field.SEALED_AT, 0, position - value));
    }

    /** A window is mostly as long as the one before it, and starts a few slides from the last one of its length. */
    private Span window(int list, Span window) {
        int detail = Math.min(windows++, 15) << 1 | list;
        if (!fields.flag(Field.WINDOW_LENGTH, detail, window.length() == lastLength)) {
            lastLength = fields.echo(
                    Field.WINDOW_LENGTH,
                    HashedBitModel.of(0, lastLength),
                    window.length(),
                    length -> fields.time(Field.WINDOW_LENGTH, 0, length));
        }
        int cue = HashedBitModel.of(Field.WINDOW_START.ordinal(), lastLength);
        long last = fields.recall(cue, 0);
        long step = Math.max(1, Math.min(slide, lastLength));
        long start = fields.flag(Field.WINDOW_START, 0, (window.start() - last) % step == 0)
                ? last + step * fields.signed(Field.WINDOW_START, detail, (window.start() - last) / step)
                : fields.time(Field.WINDOW_START, last, window.start());
        return new Span(fields.remember(cue, start), start + lastLength);
    }
}
