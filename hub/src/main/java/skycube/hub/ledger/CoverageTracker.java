package skycube.hub.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.cube.Series;
import skycube.cube.Span;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Chain;
import skycube.wire.Plain;
import skycube.wire.Report;
import skycube.wire.Report.Status;

/**
 * How far one site's reports of one view have come. A report speaks for all open windows of its series, named or not,
 * so this, and not its {@link SiteTotals}, is an open window's coverage. A series that a site no longer reports keeps its last
 * position.
 */
final class CoverageTracker {
    static final StoreTable TABLE = StoreTable.COVERAGE;

    private static final long ABANDONED_MILLIS = 600_000;

    /** Of the marks that the site no longer reports. Beyond this the oldest go, and their windows are asked for once sealed. */
    private static final int MAX_UNREPORTED = 1_000;

    private static final long MARK_BYTES = 200;
    /**
     * @param open the rest of {@code series}, after the windows that were reported as sealed
     * @param cutAt when the site was last seen at that position, by this hub's elapsed time; not stored
     */
    private record Mark(Chain chain, Series series, Series open, long position, long cutAt) {}

    private final List<Mark> marks = new ArrayList<>();
    private List<Series> reported = List.of();
    private Chain reporter = Chain.NONE;
    /** The site's seal at about the time of its last report, or the least long if that is not known yet. */
    private long reportedBy = Long.MIN_VALUE;

    private boolean slowed;

    /**
     * Whether the site reports that window less often than was asked. One that it has stopped following comes
     * only after its seal.
     */
    boolean isSlowed(Span window, long sealedBefore) {
        List<Mark> its = marks.stream().filter(mark -> mark.open.has(window)).toList();
        boolean wasDropped = its.stream().anyMatch(mark -> mark.chain.equals(reporter));
        boolean wasPassedOver = !reported.isEmpty() && window.end() > sealedBefore;
        return slowed || ((wasDropped || wasPassedOver) && its.stream().noneMatch(this::isReported));
    }

    OptionalLong through(Span window) {
        long through = -1;
        for (Mark mark : marks) {
            through = mark.open.has(window) ? Math.max(through, mark.position) : through;
        }
        return through < 0 ? OptionalLong.empty() : OptionalLong.of(through);
    }

    /** A window that a new chain does not report stays as old as the last chain left it. */
    long cutAt(Span window) {
        return marks.stream()
                .filter(mark -> mark.open.has(window))
                .mapToLong(Mark::cutAt)
                .max()
                .orElse(Now.LONG_AGO);
    }

    boolean isFollowed(Chain chain, Span window) {
        return marks.stream().anyMatch(mark -> mark.chain.equals(chain) && mark.open.has(window) && isReported(mark));
    }

    /**
     * Returns the earliest start of a window whose coverage has grown or that is left out from now on, or the greatest long if there is none. A site
     * without traffic stays at its position, and its coverage grows only in time.
     *
     * @param cutAt when the site is last known to have been at the report's position
     */
    long advance(Chain chain, Report report, long cutAt) {
        long grownFrom = marks.stream()
                .filter(mark -> isReported(mark)
                        && mark.chain.equals(chain)
                        && !report.series().contains(mark.series))
                .mapToLong(mark -> mark.open.first())
                .min()
                .orElse(Long.MAX_VALUE);
        for (Series series : report.series()) {
            Mark old = marks.stream()
                    .filter(mark -> mark.chain.equals(chain) && mark.series.equals(series))
                    .findFirst()
                    .orElse(null);
            Series open = old == null ? series : old.open;
            boolean grows = old == null || old.position < report.position() || old.cutAt < cutAt;
            if (grows) {
                grownFrom = Math.min(grownFrom, open.first());
            }
            for (Status status : report.statuses()) {
                open = status.sealedAt() != Status.OPEN && open.has(status.window())
                        ? open.endingAfter(status.window().end())
                        : open;
            }
            marks.remove(old);
            long since = old == null || grows ? cutAt : old.cutAt;
            marks.add(new Mark(chain, series, open, report.position(), since));
        }
        marks.subList(0, Math.max(0, marks.size() - report.series().size() - MAX_UNREPORTED))
                .clear();
        reported = report.series();
        reporter = chain;
        reportedBy = Long.MIN_VALUE;
        slowed = report.slowed();

        return grownFrom;
    }

    /**
     * Drops the marks that the site no longer reports, unless they still say something of a needed window. Returns whether
     * there were any.
     *
     * @param needed each query's windows from the oldest that is not final on
     */
    boolean prune(List<Series> needed) {
        long neededFrom = needed.stream().mapToLong(Series::first).min().orElse(Long.MAX_VALUE);
        var kept = new ArrayList<Mark>();
        for (Mark mark : marks.reversed()) {
            if (isReported(mark)
                    || (needed.stream().anyMatch(mark.open::sharesWindowWith)
                            && kept.stream().noneMatch(later -> outdoes(later, mark, neededFrom)))) {
                kept.add(mark);
            }
        }
        boolean hasDropped = kept.size() < marks.size();
        marks.clear();
        marks.addAll(kept.reversed());
        return hasDropped;
    }

    private static boolean outdoes(Mark later, Mark mark, long neededFrom) {
        Series needed = mark.open.startingFrom(neededFrom);
        return later.position >= mark.position
                && later.series.slide() == needed.slide()
                && later.series.has(needed.window(needed.first()));
    }

    /** Whether the site has gone on for a long while, by its own seals, without reporting this view. */
    boolean isAbandoned(long sealedBefore) {
        reportedBy = reportedBy == Long.MIN_VALUE ? sealedBefore : reportedBy;
        return sealedBefore - reportedBy > ABANDONED_MILLIS;
    }

    private boolean isReported(Mark mark) {
        return reported.contains(mark.series) && mark.chain.equals(reporter);
    }

    int size() {
        return marks.size();
    }

    /** With all else that a hub keeps for one view of one site, such as its shape and meters. */
    long heapBytes() {
        return MARK_BYTES * (marks.size() + 8);
    }

    static byte[] keyOf(long view, String site) {
        return TABLE.key().fixed(view).text(site).toArray();
    }

    Store.Put save(long view, String site) {
        return new Store.Put(keyOf(view, site), toBytes());
    }

    byte[] toBytes() {
        var out = new ByteWriter();
        return out.list(marks, mark -> {
                    mark.chain.write(out);
                    Plain.write(mark.series, out);
                    Plain.write(mark.open, out);
                    out.varint(mark.position);
                })
                .toArray();
    }

    static CoverageTracker of(byte[] bytes) {
        var in = new ByteReader(bytes);
        var coverageTracker = new CoverageTracker();
        coverageTracker.marks.addAll(in.list(
                () -> new Mark(Chain.read(in), Plain.readSeries(in), Plain.readSeries(in), in.varint(), Now.LONG_AGO)));
        return coverageTracker;
    }
}
