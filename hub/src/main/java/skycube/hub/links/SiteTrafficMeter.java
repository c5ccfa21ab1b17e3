package skycube.hub.links;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.hub.model.ViewMeters;
import skycube.wire.Frame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.OrderMessage.Orders;
import skycube.wire.Report;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Measures one site's link: its bytes, which views they are spent on, what the link forces out, and what is yet to come. */
public final class SiteTrafficMeter {
    /** A way of degrading counts for this long after it was last seen. */
    private static final long DEGRADED_MILLIS = 15_000;

    private static final long BEHIND_MILLIS = 10_000;

    private final ByteMeter meter = new ByteMeter();
    private final ViewMeters viewMeters = new ViewMeters();
    private final BacklogForecast backlog = new BacklogForecast();
    private SortedMap<Long, Long> untold = new TreeMap<>();
    private long behindAt = Now.LONG_AGO;
    private Set<Answer.Degradation> degradations = Set.of();
    private long degradedAt = Now.LONG_AGO;

    /** That is both ways: its reports, the orders about it, and its tails. */
    public long bytesPerMinute(long view, Now now) {
        return viewMeters.perMinute(view, now);
    }

    /** Forgets what the past windows of all other views have cost. */
    public void retainViews(Predicate<Long> isInUse) {
        backlog.retainViews(isInUse);
    }

    ViewMeters viewMeters() {
        return viewMeters;
    }

    ByteMeter meter() {
        return meter;
    }

    BacklogForecast backlog() {
        return backlog;
    }

    /** Whether the site has lately had more to say than it could. */
    boolean isBehind(Now now) {
        return now.since(behindAt) < BEHIND_MILLIS;
    }

    Set<Answer.Degradation> degradedBy(Now now) {
        return now.since(degradedAt) < DEGRADED_MILLIS ? degradations : Set.of();
    }

    void onTailBytes(int bytes, Now now) {
        meter.add(bytes, now);
        backlog.onTailBytes(bytes);
    }

    /** Counts bytes of which the other hub sees nothing. */
    void onOwnBytes(long view, long bytes, Now now) {
        viewMeters.add(view, (int) bytes, now);
        untold.merge(view, bytes, Long::sum);
    }

    /** A message of orders is compressed as a whole, so its bytes are divided by what each order says. */
    void onOrders(Orders orders, int bytes, Now now) {
        SortedMap<Long, Long> plain = orders.plainBytesByView();
        double scale = bytes
                / (double) plain.values().stream().mapToLong(Long::longValue).sum();
        plain.forEach((view, own) -> onOwnBytes(view, Math.round(own * scale), now));
    }

    /** By view, the {@linkplain #onOwnBytes own bytes} since the last call. */
    SortedMap<Long, Long> takeUntold() {
        SortedMap<Long, Long> taken = untold;
        untold = new TreeMap<>();
        return taken;
    }

    void onPeersBytes(Map<Long, Long> byView, Now now) {
        byView.forEach((view, bytes) -> viewMeters.add(view, Math.clamp(bytes, 0, Integer.MAX_VALUE), now));
    }

    /** @param bits what each of its reports took */
    void onFrame(Frame frame, long[] bits, Progress progress, int bytes, KnownViews views, Now now) {
        meter.add(bytes, now);
        shareOut(frame.reports(), bits, bytes, now);
        backlog.onFrame(progress, bytes, now);
        behindAt = progress.backlogKilobytes() > 0 ? now.elapsed() : behindAt;
        var forced = EnumSet.noneOf(Answer.Degradation.class);
        frame.reports().forEach(report -> noteForced(report, views, forced));
        if (!forced.isEmpty()) {
            forced.addAll(degradedBy(now));
            degradations = forced;
            degradedAt = now.elapsed();
        }
    }

    private void shareOut(List<Report> reports, long[] bits, int bytes, Now now) {
        viewMeters.divide(bytes, bits, index -> reports.get(index).view(), now);
        double bytesPerBit = bytes / (double) LongStream.of(bits).sum();
        for (int index = 0; index < bits.length; index++) {
            if (!reports.get(index).statuses().isEmpty()) {
                backlog.onReport(reports.get(index), (int) Math.round(bytesPerBit * bits[index]), now);
            }
        }
    }

    /** Adds what the link has made the site give up. What no answer needs does not count. */
    private static void noteForced(Report report, KnownViews views, Set<Answer.Degradation> forced) {
        if (report.slowed() && !views.mayBeUnwatched(report.view())) {
            forced.add(Answer.Degradation.TIME);
        }
        for (Status status : report.statuses()) {
            if (status.withheld() instanceof Withheld withheld && withheld.pressed()) {
                forced.add(Answer.Degradation.SKETCH);
                if (withheld.coarse() != null) {
                    forced.add(Answer.Degradation.DIMENSIONS);
                }
            }
        }
    }
}
