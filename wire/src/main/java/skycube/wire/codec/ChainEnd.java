package skycube.wire.codec;

import java.util.ArrayList;
import java.util.List;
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
    private final Memory memory;
    private final Statuses statuses;
    private long position;
    private int lastView;
    private boolean isFrameBegun;

    ChainEnd(long memoryBytes) {
        memory = new Memory(memoryBytes);
        statuses = new Statuses(fields, memory);
    }

    /** Codes whether the frame has another report, and ends the frame if not. */
    boolean continues(Coder coder, boolean value) {
        fields.enter(coder, lastView);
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
        fields.coder().spend(256);
        Views.Known view = views.code(report);
        position += fields.signed(Field.POSITION, isFrameBegun ? 1 : 0, report.position() - position);
        lastView = view.number;
        isFrameBegun = true;
        boolean slowed = fields.flag(Field.SLOWED, 0, report.slowed());
        var windows = new WindowCoder(fields, view.calendar, position);
        return new Report(
                view.id,
                view.shape,
                position,
                view.series,
                slowed,
                blocks(view, windows, report),
                statuses.code(view, position, windows, report.statuses()));
    }

    private List<Block> blocks(Views.Known view, WindowCoder windows, Report report) {
        var blocks = new ArrayList<Block>();
        for (long left = windows.size(Field.BLOCKS, report.blocks().size()); left != 0; left--) {
            fields.coder().spend(512L * (view.shape.distributions() + 1) + view.shape.width());
            Block block = blocks.size() < report.blocks().size()
                    ? report.blocks().get(blocks.size())
                    : new Block(List.of(), Partial.empty(view.shape));
            List<Span> spans = windows.list(block.windows());
            Regime regime = windows.regime(view.regimes.of(block, report));
            Span window = spans.isEmpty() ? WindowCoder.NO_WINDOW : spans.getFirst();
            new BlockCoder(fields, memory, view, regime, window, position).code(block.totals());
            blocks.add(new Block(spans, block.totals()));
        }
        view.regimes.onSent(report);
        return blocks;
    }
}
