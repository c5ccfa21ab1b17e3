package skycube.lab.codecs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import skycube.cube.PartialTotals;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.lab.traffic.Request;
import skycube.lab.traffic.RequestSource;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * Turns traffic into the frames that a site would send for a few views, without a site: a report of each view every
 * five seconds, in windows of a minute whose ends cut the reports unevenly. All codecs can then be given the same
 * frames.
 */
final class FrameGenerator {
    /**
     * @param watched how many of the largest groups are sent while a window is open, or 0 for all
     * @param listsAll whether the other groups follow once it is sealed
     */
    record Role(
            String name, ViewShape shape, BiConsumer<Request, PartialTotals> tally, int watched, boolean listsAll) {}

    static final long REPORT_MILLIS = 5_000;

    private static final long WINDOW_MILLIS = 60_000;
    private static final long START_MILLIS = 1_799_000_040_000L;
    private static final long PHASE_MILLIS = 2_200;
    private static final List<WindowSeries> MINUTES =
            List.of(new WindowSeries(WINDOW_MILLIS, WINDOW_MILLIS, START_MILLIS));

    private final RequestSource source;
    private final int rate;
    private final List<Role> roles;
    private final List<WithheldGroups> backlogs;
    private long nowMillis = START_MILLIS;
    private long position;

    FrameGenerator(RequestSource source, int recordsPerSecond, List<Role> roles) {
        this.source = source;
        this.rate = recordsPerSecond;
        this.roles = roles;
        backlogs = roles.stream()
                .map(role -> new WithheldGroups(role.shape(), role.watched()))
                .toList();
    }

    /** One report for each role. */
    List<Report> next() {
        long until = nowMillis + (nowMillis == START_MILLIS ? PHASE_MILLIS : REPORT_MILLIS);
        position += (until - nowMillis) / 12;
        List<Report> reports = IntStream.range(0, roles.size())
                .mapToObj(view -> new Report(
                        view, roles.get(view).shape(), position, MINUTES, false, new ArrayList<>(), new ArrayList<>()))
                .toList();
        while (nowMillis < until) {
            long start = nowMillis - nowMillis % WINDOW_MILLIS;
            var window = new Span(start, start + WINDOW_MILLIS);
            List<PartialTotals> news = tally(Math.min(until, window.end()));
            for (int view = 0; view < roles.size(); view++) {
                report(view, window, news.get(view), reports.get(view));
            }
        }
        return reports;
    }

    private List<PartialTotals> tally(long until) {
        List<PartialTotals> news =
                roles.stream().map(role -> PartialTotals.empty(role.shape())).toList();
        long records = (until - nowMillis) * rate / 1000;
        for (long record = 0; record < records; record++) {
            Request request = source.next(nowMillis + record * 1000 / rate);
            for (int view = 0; view < roles.size(); view++) {
                roles.get(view).tally().accept(request, news.get(view));
            }
        }
        nowMillis = until;
        return news;
    }

    private void report(int view, Span window, PartialTotals news, Report report) {
        Role role = roles.get(view);
        boolean isSealed = nowMillis == window.end();
        PartialTotals sent = news;
        Withheld withheld = null;
        if (role.watched() > 0) {
            WithheldGroups backlog = backlogs.get(view);
            sent = backlog.release(news, isSealed && role.listsAll());
            withheld = isSealed && role.listsAll() ? null : backlog.withheld();
            if (isSealed) {
                backlog.beginWindow();
            }
        }
        report.blocks().add(new Block(List.of(window), sent));
        if (isSealed || withheld != null) {
            report.statuses()
                    .add(new Status(window, false, isSealed ? position - 9 : Status.OPEN, 0, withheld, List.of()));
        }
    }
}
