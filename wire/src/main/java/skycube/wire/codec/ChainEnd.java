package skycube.wire.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.Partial;
import skycube.cube.Shape;
import skycube.cube.Span;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.codec.Fields.Field;

/** One end of a chain: it codes report after report, and learns from each. */
final class ChainEnd {
    private static final Report NO_REPORT =
            new Report(0, new Shape(List.of(), List.of(), 0), 0, List.of(), false, List.of(), List.of());

    private final Fields fields = new Fields();
    private final Views views = new Views(fields);
    private final Outlines outlines = new Outlines(fields);
    private final Memory memory;
    private final Statuses statuses;
    private boolean isFrameBegun;

    ChainEnd(long memoryBytes) {
        memory = new Memory(memoryBytes);
        statuses = new Statuses(fields, memory);
    }

    /** Codes whether the frame has another report, and ends the frame if not. */
    boolean continues(Coder coder, boolean value) {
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
        Views.Known view = views.code(report, !isFrameBegun);
        isFrameBegun = true;
        Outline outline = outlines.code(view, isEncoding ? Outline.of(report, view.regimes()) : Outline.EMPTY);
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

    private Block block(Views.Known view, Outline.Part part, @Nullable Partial given) {
        List<Span> windows = part.windows();
        fields.coder().spend(512L * (view.shape.distributions() + 1) + view.shape.width() + 64L * windows.size());
        Span first = windows.isEmpty() ? Outlines.NO_WINDOW : windows.getFirst();
        return new Block(windows, new BlockCoder(fields, memory, views, view, part.regime(), first).code(given));
    }
}
