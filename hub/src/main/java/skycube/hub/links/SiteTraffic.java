package skycube.hub.links;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.wire.Frame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Report;

/** Measures one site's frames: their bytes, which views they are spent on, what the link forces out, and what is yet to come. */
public final class SiteTraffic {
    /** A way of degrading counts for this long after it was last seen. */
    private static final long DEGRADED_MILLIS = 15_000;

    private static final long BEHIND_MILLIS = 10_000;

    private final Meter meter = new Meter();
    private final Map<Long, Meter> viewMeters = new HashMap<>();
    private final Backlog backlog = new Backlog();
    private long metersPrunedAt;
    private long behindAt = Now.LONG_AGO;
    private Set<Answer.Degradation> degradations = Set.of();
    private long degradedAt = Now.LONG_AGO;

    /** The frames' bytes are shared out among their views by the cells that each had. */
    public long bytesPerMinute(long view, Now now) {
        Meter viewMeter = viewMeters.get(view);
        return viewMeter == null ? 0 : viewMeter.perMinute(now);
    }

    /** Forgets what it has measured of all other views. */
    public void retainViews(Predicate<Long> isInUse) {
        viewMeters.keySet().removeIf(isInUse.negate());
        backlog.retainViews(isInUse);
    }

    Meter meter() {
        return meter;
    }

    Backlog backlog() {
        return backlog;
    }

    /** Whether the site has lately had more to say than it could. */
    boolean isBehind(Now now) {
        return now.since(behindAt) < BEHIND_MILLIS;
    }

    Set<Answer.Degradation> degradedBy(Now now) {
        return now.since(degradedAt) < DEGRADED_MILLIS ? degradations : Set.of();
    }

    void onFrame(Frame frame, Progress progress, int bytes, Now now) {
        meter.add(bytes, now);
        shareOut(frame, bytes, now);
        backlog.onFrame(progress, bytes, now);
        behindAt = progress.backlogKilobytes() > 0 ? now.elapsed() : behindAt;
        var forced = EnumSet.noneOf(Answer.Degradation.class);
        frame.reports().forEach(report -> noteForced(report, forced));
        if (!forced.isEmpty()) {
            forced.addAll(degradedBy(now));
            degradations = forced;
            degradedAt = now.elapsed();
        }
    }

    private void shareOut(Frame frame, int bytes, Now now) {
        if (now.since(metersPrunedAt) >= Meter.MEMORY_MILLIS) {
            metersPrunedAt = now.elapsed();
            viewMeters.values().removeIf(viewMeter -> viewMeter.isIdle(now));
        }
        double weight =
                frame.reports().stream().mapToLong(SiteTraffic::weightOf).sum();
        for (Report report : frame.reports()) {
            long share = Math.round(bytes * weightOf(report) / weight);
            viewMeters.computeIfAbsent(report.view(), _ -> new Meter()).add(share, now);
            backlog.onReport(report, share, now);
        }
    }

    /** Adds what the link has made the site give up. What no answer needs does not count. */
    private static void noteForced(Report report, Set<Answer.Degradation> forced) {
        if (report.slowed()) {
            forced.add(Answer.Degradation.TIME);
        }
        report.statuses().stream()
                .map(Report.Status::withheld)
                .filter(Objects::nonNull)
                .filter(Report.Withheld::pressed)
                .forEach(withheld -> {
                    forced.add(Answer.Degradation.SKETCH);
                    if (withheld.coarse() != null) {
                        forced.add(Answer.Degradation.DIMENSIONS);
                    }
                });
    }

    private static long weightOf(Report report) {
        return 2
                + report.blocks().stream()
                        .mapToLong(
                                block -> block.totals().size() * report.shape().width())
                        .sum();
    }
}
