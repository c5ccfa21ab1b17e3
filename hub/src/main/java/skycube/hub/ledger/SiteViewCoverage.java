package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.FrameChainId;
import skycube.wire.Report;
import skycube.wire.Report.Status;
import skycube.wire.StatelessValueCodec;

/**
 * How far one site's reports of a view have come. A report speaks for all open windows of its series, named or not,
 * so this, and not its {@link SiteTotals}, is an open window's coverage. A series that a site no longer reports keeps its last
 * position. A coverage never changes, so all of a site's views that are in step share one.
 *
 * @param reportedBy the site's seal at about the time of its last report, or the least long if that is not known yet
 */
record SiteViewCoverage(List<Mark> marks, FrameChainId reporter, boolean slowed, long reportedBy) {
    static final SiteViewCoverage NONE = new SiteViewCoverage(List.of(), FrameChainId.NONE, false, Long.MIN_VALUE);

    private static final long ABANDONED_MILLIS = 600_000;

    /** Of the marks that the site no longer reports. Beyond this the oldest go, and their windows are asked for once sealed. */
    private static final int MAX_UNREPORTED = 1_000;

    /**
     * How far one series of windows is covered.
     *
     * @param open the rest of {@code series}, after the windows that were reported as sealed
     * @param cutAt when the site was last seen at that position, by this hub's elapsed time; not stored
     * @param isReported whether the site's last report had the series; not stored
     */
    record Mark(
            FrameChainId chain,
            WindowSeries series,
            WindowSeries open,
            long position,
            long cutAt,
            boolean isReported) {}

    /**
     * What a report does to a coverage.
     *
     * @param grownFrom the earliest start of a window whose coverage has grown or that is left out from now on, or the greatest long
     * @param furthestBefore the greatest position of the earlier marks, or -1
     */
    record Step(SiteViewCoverage before, SiteViewCoverage after, long grownFrom, long furthestBefore) {
        /** Whether that position is beyond what was covered of the window. Most are beyond all marks, which then need not be read. */
        boolean advances(Span window, long position) {
            return position > furthestBefore || position > before.through(window);
        }
    }

    /** Whether the site reports that window less often than was asked. One that it has stopped following comes only after its seal. */
    boolean isSlowed(Span window, long sealedBefore) {
        boolean isExpected = false;
        for (Mark mark : marks) {
            if (mark.isReported && mark.open.has(window)) {
                return slowed;
            }
            isExpected |= mark.isReported
                    ? window.end() > sealedBefore
                    : mark.chain.equals(reporter) && mark.open.has(window);
        }
        return slowed || isExpected;
    }

    /** The position up to which the window is covered, or -1 if it is not. */
    long through(Span window) {
        long through = -1;
        for (Mark mark : marks) {
            through = mark.open.has(window) ? Math.max(through, mark.position) : through;
        }
        return through;
    }

    /** A window that a new chain does not report stays as old as the last chain left it. */
    long cutAt(Span window) {
        long cutAt = Now.LONG_AGO;
        for (Mark mark : marks) {
            cutAt = mark.open.has(window) ? Math.max(cutAt, mark.cutAt) : cutAt;
        }
        return cutAt;
    }

    boolean isFollowed(FrameChainId chain, Span window) {
        for (Mark mark : marks) {
            if (mark.isReported && mark.chain.equals(chain) && mark.open.has(window)) {
                return true;
            }
        }
        return false;
    }

    /** The marks that are reported come last. */
    boolean hasUnreportedMarks() {
        return !marks.isEmpty() && !marks.getFirst().isReported;
    }

    /**
     * A site without traffic stays at its position, and its coverage grows only in time.
     *
     * @param cutAt when the site is last known to have been at the report's position
     */
    Step advance(FrameChainId chain, Report report, long cutAt, long sealedBefore) {
        var next = new ArrayList<Mark>();
        var continued = new HashMap<WindowSeries, Mark>();
        var reported = new LinkedHashSet<>(report.series());
        long grownFrom = Long.MAX_VALUE;
        long furthest = -1;
        for (Mark mark : marks) {
            furthest = Math.max(furthest, mark.position);
            if (mark.chain.equals(chain) && reported.contains(mark.series)) {
                continued.put(mark.series, mark);
            } else {
                grownFrom = mark.isReported && mark.chain.equals(chain)
                        ? Math.min(grownFrom, mark.open.first())
                        : grownFrom;
                next.add(
                        mark.isReported
                                ? new Mark(mark.chain, mark.series, mark.open, mark.position, mark.cutAt, false)
                                : mark);
            }
        }
        next.subList(0, Math.max(0, next.size() - MAX_UNREPORTED)).clear();
        for (WindowSeries series : reported) {
            Mark old = continued.get(series);
            WindowSeries open = old == null ? series : old.open;
            boolean grows = old == null || old.position < report.position() || old.cutAt < cutAt;
            grownFrom = grows ? Math.min(grownFrom, open.first()) : grownFrom;
            next.add(new Mark(
                    chain,
                    series,
                    afterSeals(open, report),
                    report.position(),
                    old == null || grows ? cutAt : old.cutAt,
                    true));
        }
        return new Step(
                this,
                new SiteViewCoverage(List.copyOf(next), chain, report.slowed(), sealedBefore),
                grownFrom,
                furthest);
    }

    /**
     * Drops the marks that the site no longer reports, unless they still say something of a needed window.
     *
     * @param needed each query's windows from the oldest that is not final on
     */
    SiteViewCoverage pruned(List<WindowSeries> needed) {
        long neededFrom = needed.stream().mapToLong(WindowSeries::first).min().orElse(Long.MAX_VALUE);
        var kept = new ArrayList<Mark>();
        for (Mark mark : marks.reversed()) {
            if (mark.isReported
                    || (needed.stream().anyMatch(mark.open::sharesWindowWith)
                            && kept.stream().noneMatch(later -> outdoes(later, mark, neededFrom)))) {
                kept.add(mark);
            }
        }
        return kept.size() == marks.size()
                ? this
                : new SiteViewCoverage(List.copyOf(kept.reversed()), reporter, slowed, reportedBy);
    }

    /** Null if the site has gone on for a long while, by its own seals, without reporting this view. */
    @Nullable
    SiteViewCoverage unlessAbandoned(long sealedBefore) {
        if (reportedBy == Long.MIN_VALUE) {
            return new SiteViewCoverage(marks, reporter, slowed, sealedBefore);
        }
        return sealedBefore - reportedBy > ABANDONED_MILLIS ? null : this;
    }

    void write(ByteWriter out) {
        out.list(marks, mark -> {
            mark.chain.write(out);
            StatelessValueCodec.write(mark.series, out);
            StatelessValueCodec.write(mark.open, out);
            out.varint(mark.position);
        });
    }

    static SiteViewCoverage read(ByteReader in) {
        List<Mark> marks = in.list(() -> new Mark(
                FrameChainId.read(in),
                StatelessValueCodec.readSeries(in),
                StatelessValueCodec.readSeries(in),
                in.varint(),
                Now.LONG_AGO,
                false));
        return new SiteViewCoverage(marks, FrameChainId.NONE, false, Long.MIN_VALUE);
    }

    private static WindowSeries afterSeals(WindowSeries series, Report report) {
        WindowSeries open = series;
        for (Status status : report.statuses()) {
            open = status.sealedAt() != Status.OPEN && open.has(status.window())
                    ? open.endingAfter(status.window().end())
                    : open;
        }
        return open;
    }

    private static boolean outdoes(Mark later, Mark mark, long neededFrom) {
        WindowSeries needed = mark.open.startingFrom(neededFrom);
        return later.position >= mark.position
                && later.series.slide() == needed.slide()
                && later.series.has(needed.window(needed.first()));
    }
}
