package skycube.hub.links;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import skycube.cube.Now;
import skycube.hub.model.Answer;
import skycube.wire.Frame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/** Measures one site's frames: their bytes, which views they are spent on, what the link forces out, and what is yet to come. */
public final class SiteTrafficMeter {
    /** A way of degrading counts for this long after it was last seen. */
    private static final long DEGRADED_MILLIS = 15_000;

    private static final long BEHIND_MILLIS = 10_000;

    private final ByteMeter meter = new ByteMeter();
    private final ViewMeters viewMeters = new ViewMeters();
    private final BacklogForecast backlog = new BacklogForecast();
    private long behindAt = Now.LONG_AGO;
    private Set<Answer.Degradation> degradations = Set.of();
    private long degradedAt = Now.LONG_AGO;

    /** The frames' bytes are shared out among their views by the cells that each had. */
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

    void onFrame(Frame frame, Progress progress, int bytes, KnownViews views, Now now) {
        meter.add(bytes, now);
        shareOut(frame, bytes, now);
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

    private void shareOut(Frame frame, int bytes, Now now) {
        long[] weights = new long[frame.reports().size()];
        Arrays.setAll(weights, index -> weightOf(frame.reports().get(index)));
        double bytesPerWeight = bytes / (double) LongStream.of(weights).sum();
        for (int index = 0; index < weights.length; index++) {
            Report report = frame.reports().get(index);
            int share = (int) Math.round(bytesPerWeight * weights[index]);
            viewMeters.add(report.view(), share, now);
            if (!report.statuses().isEmpty()) {
                backlog.onReport(report, share, now);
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

    private static long weightOf(Report report) {
        long weight = 2;
        for (Block block : report.blocks()) {
            weight += block.content().cells() * report.shape().width();
        }
        return weight;
    }
}
