package skycube.wire.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.codec.FieldCoder.Field;

/** One end of a chain: it codes report after report, and learns from each. */
final class ChainCoder {
    private static final Report NO_REPORT =
            new Report(0, new ViewShape(List.of(), List.of(), 0), 0, List.of(), false, List.of(), List.of());

    private final FieldCoder fields = new FieldCoder();
    private final ViewCoder views = new ViewCoder(fields);
    private final OutlineCoder outlines = new OutlineCoder(fields);
    private final ModelMemory memory;
    private final StatusCoder statuses;
    private boolean isFrameBegun;

    ChainCoder(long memoryBytes) {
        this(new ModelMemory(memoryBytes));
    }

    ChainCoder(ModelMemory memory) {
        this.memory = memory;
        statuses = new StatusCoder(fields, memory);
    }

    /** Codes whether the frame has another report, and ends the frame if not. */
    boolean continues(RangeCoder coder, boolean value) {
        fields.enter(coder, 0);
        boolean continues = fields.flag(Field.HAS_REPORT, isFrameBegun ? 1 : 0, value);
        if (!continues) {
            coder.seal();
            memory.endFrame();
            isFrameBegun = false;
        }
        return continues;
    }

    Report read() {
        return code(NO_REPORT);
    }

    Report code(Report report) {
        boolean isEncoding = fields.coder() instanceof RangeEncoder;
        ViewCoder.Known view = views.code(report, !isFrameBegun);
        isFrameBegun = true;
        ReportOutline outline =
                outlines.code(view, isEncoding ? ReportOutline.of(report, view.regimes()) : ReportOutline.EMPTY);
        fields.coder().spend(256 + 64L * outline.statuses().size());
        var blocks = new Block[outline.blocks().size()];
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] = block(
                    view,
                    outline.blocks().get(index),
                    isEncoding ? report.blocks().get(index).totals() : null);
        }
        return new Report(
                view.id,
                view.shape,
                view.position,
                view.series,
                outline.slowed(),
                List.of(blocks),
                statuses.code(view, outline, report.statuses()));
    }

    private Block block(ViewCoder.Known view, ReportOutline.Part part, @Nullable PartialTotals given) {
        List<Span> windows = part.windows();
        fields.coder().spend(512L * (view.shape.distributions() + 1) + view.shape.width() + 64L * windows.size());
        Span first = windows.isEmpty() ? OutlineCoder.NO_WINDOW : windows.getFirst();
        return new Block(windows, new BlockCoder(fields, memory, views, view, part.regime(), first).code(given));
    }
}
