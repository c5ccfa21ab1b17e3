package skycube.lab.bench;

import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import skycube.cube.Span;
import skycube.lab.audit.AnswerTimes;
import skycube.lab.light.FrameTimes;
import skycube.lab.light.TwinPlan;
import skycube.lab.load.Receipt;

/** Prints when half, 90% and the last were through each phase between a receipt and a final answer, and who the slow ones were. */
final class PhaseTable {
    private final AnswerTimes answers;
    private final List<TwinPlan.Site> sites;
    private final Histogram reported = AnswerTimes.histogram();
    private final Histogram behindOriginal = AnswerTimes.histogram();
    private final Histogram committed = AnswerTimes.histogram();
    private final Histogram waitedAtHub = AnswerTimes.histogram();
    private final Histogram sealReported = AnswerTimes.histogram();

    /** @param frames by site; only light sites have them */
    PhaseTable(
            AnswerTimes answers,
            List<TwinPlan.Site> sites,
            Map<String, List<Receipt>> receipts,
            Map<String, List<FrameTimes>> frames,
            Span traffic) {
        this.answers = answers;
        this.sites = sites;
        for (TwinPlan.Site site : sites) {
            List<FrameTimes> own = frames.getOrDefault(site.place().site(), List.of());
            for (Receipt receipt : receipts.getOrDefault(site.place().site(), List.of())) {
                first(own, frame -> frame.position() >= receipt.position()).ifPresent(frame -> {
                    long committedMillis = frame.acknowledgedMillis() - site.roundTripMillis() / 2;
                    reported.recordValue(Math.max(0, frame.sentMillis() - receipt.savedMillis()));
                    committed.recordValue(Math.max(0, committedMillis - receipt.savedMillis()));
                    behindOriginal.recordValue(frame.behindMillis());
                    waitedAtHub.recordValue(frame.waitedMillis());
                });
            }
            LongStream.iterate(
                            traffic.start() + Span.SLICE_MILLIS,
                            end -> end <= traffic.end(),
                            end -> end + Span.SLICE_MILLIS)
                    .forEach(end -> first(own, frame -> frame.sealedBefore() >= end)
                            .ifPresent(frame -> sealReported.recordValue(Math.max(0, frame.sentMillis() - end))));
        }
    }

    void print(PrintStream out) {
        out.println("From a receipt, s until half / 90% / the last");
        phase(out, "in a frame", reported);
        phase(out, "  of that, behind the original", behindOriginal);
        phase(out, "on a hub's disk", committed);
        phase(out, "  of that, at the hub", waitedAtHub);
        phase(out, "shown", answers.followed.all());
        if (reported.getTotalCount() > 0) {
            ninetyPercent(out, "by size", shownBy(site -> site.size()));
        }
        ninetyPercent(out, "by round trip", shownBy(TwinPlan.Site::roundTripMillis));
        ninetyPercent(out, "by kind", answers.followedByKind);
        out.println("From a window's end");
        phase(out, "seal in a frame", sealReported);
        phase(out, "sealed", answers.toSealed);
        phase(out, "exact", answers.toExact);
        phase(out, "final", answers.toFinal);
        ninetyPercent(out, "by kind", answers.toFinalByKind);
    }

    private SortedMap<Long, Histogram> shownBy(ToLongFunction<TwinPlan.Site> trait) {
        var sums = new TreeMap<Long, Histogram>();
        for (TwinPlan.Site site : sites) {
            if (answers.followedBySite.get(site.place().site()) instanceof Histogram own) {
                sums.computeIfAbsent(trait.applyAsLong(site), _ -> AnswerTimes.histogram())
                        .add(own);
            }
        }
        return sums;
    }

    private static Optional<FrameTimes> first(List<FrameTimes> frames, Predicate<FrameTimes> test) {
        return frames.stream().filter(test).findFirst();
    }

    private static void phase(PrintStream out, String name, Histogram millis) {
        if (millis.getTotalCount() > 0) {
            out.printf(
                    "  %-36s %.2f / %.2f / %.2f%n",
                    name,
                    millis.getValueAtPercentile(50) / 1e3,
                    millis.getValueAtPercentile(90) / 1e3,
                    millis.getMaxValue() / 1e3);
        }
    }

    private static void ninetyPercent(PrintStream out, String what, Map<?, Histogram> parts) {
        out.println(parts.entrySet().stream()
                .map(part -> "%s: %.1f".formatted(part.getKey(), part.getValue().getValueAtPercentile(90) / 1e3))
                .collect(Collectors.joining(", ", "    90% " + what + "  ", "")));
    }
}
