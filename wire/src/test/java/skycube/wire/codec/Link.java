package skycube.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import skycube.cube.GroupKey;
import skycube.cube.KeyedTotals;
import skycube.cube.PartialTotals;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Both ends of a chain. Whatever is sent must arrive as it was. */
final class Link {
    private final FrameCodec.Encoder encoder;
    private final FrameCodec.Decoder decoder;

    Link(FrameCodec codec) {
        encoder = codec.encoder();
        decoder = codec.decoder();
    }

    static Link withSymbolStreams(FrameCodec codec) {
        var link = new Link(codec);
        link.allowSymbolStreams();
        return link;
    }

    void allowSymbolStreams() {
        encoder.allowSymbolStreams();
    }

    /** Returns the frame. */
    byte[] send(List<Report> reports) {
        reports.forEach(encoder::add);
        byte[] frame = encoder.finish();
        assertThat(describe(decoder.decode(frame).reports())).isEqualTo(describe(reports));
        return frame;
    }

    /** Plain values that are equal if the reports mean the same. */
    static List<?> describe(List<Report> reports) {
        return reports.stream()
                .map(report -> List.of(
                        List.of(report.view(), report.shape(), report.position(), report.series(), report.slowed()),
                        report.blocks().stream()
                                .map(block -> List.of(block.windows(), describe(block.totals())))
                                .toList(),
                        report.statuses().stream().map(Link::describe).toList()))
                .toList();
    }

    private static List<?> describe(Status status) {
        return List.of(
                List.of(
                        status.window(),
                        status.fresh(),
                        status.sealedAt(),
                        status.late(),
                        status.splits(),
                        status.ranks()),
                status.withheld() == null ? "nothing withheld" : describe(status.withheld()));
    }

    private static List<?> describe(Withheld withheld) {
        return List.of(
                List.of(Arrays.toString(withheld.caps()), Arrays.toString(withheld.totals()), withheld.pressed()),
                withheld.coarse() == null
                        ? "not coarse"
                        : List.of(
                                describe(withheld.coarse().cells()),
                                Arrays.toString(withheld.coarse().caps())));
    }

    private static List<?> describe(PartialTotals partial) {
        return List.of(
                describe(partial.groups()),
                partial.histograms().stream().map(Link::describe).toList());
    }

    private static Map<GroupKey, List<?>> describe(KeyedTotals cells) {
        var byKey = new HashMap<GroupKey, List<?>>();
        IntStream.range(0, cells.size())
                .forEach(row -> byKey.put(
                        new GroupKey(cells.keys().get(row)),
                        IntStream.range(0, cells.width())
                                .mapToObj(measure -> cells.isLargeSum(row, measure)
                                        ? cells.sum(row, measure)
                                        : (Object) cells.get(row, measure))
                                .toList()));
        return byKey;
    }
}
