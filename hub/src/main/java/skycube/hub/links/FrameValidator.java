package skycube.hub.links;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import skycube.cube.Column;
import skycube.cube.CorruptException;
import skycube.cube.DistributionValueRange;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.RangeSplit;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.cube.WindowSeries;
import skycube.hub.ledger.WindowId;
import skycube.wire.BucketRangeNumbering;
import skycube.wire.Frame;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.LogHistory.Epoch;
import skycube.wire.NumberedCells;
import skycube.wire.QueryDefinition;
import skycube.wire.Report;
import skycube.wire.Report.Block;
import skycube.wire.Report.Status;
import skycube.wire.Report.Withheld;

/**
 * Checks that what a site sends makes sense before any of it is applied. A faulty or hostile site can then neither stop the hub,
 * nor have it store what it cannot read again, nor take anything away from the other sites' totals.
 */
final class FrameValidator {
    /** As a time, this is in the year 10889. Sums of a few such numbers, also times a thousand, do not overflow. */
    private static final long MAX_NUMBER = 1L << 48;

    /** No query has nearly as many keys, measures or distributions. */
    private static final int MAX_COLUMNS = 128;

    /** A site reports at most two series for a query. The spare ones are for queries of which the hub does not know. */
    private static final int SERIES_PER_QUERY = 4;

    private static final int SPARE_SERIES = 64;

    /** A record's text has 16 KiB at most, and twice that in a key. The hub would ask other sites about a longer one. */
    private static final int MAX_TEXT_BYTES = 1 << 16;

    private FrameValidator() {}

    /** Checks all but the coded frame. */
    static void check(EncodedFrame encoded) {
        Progress progress = encoded.progress();
        require(encoded.chain().term() >= 0 && encoded.number() >= 0, "a chain or number");
        require(areInRange(progress.position(), progress.sealedBefore(), progress.clock()), "a position or time");
        require(areInRange(progress.kilobytesPerSecond(), progress.backlogKilobytes()), "a rate or backlog");
        for (Epoch epoch : encoded.origin().map(origin -> origin.log().epochs()).orElse(List.of())) {
            require(areInRange(epoch.afterPosition(), epoch.sealedBefore(), epoch.startMillis()), "an epoch");
        }
    }

    /** Checks what depends on the hub's queries. */
    static void checkHeadings(Frame frame, Progress progress, KnownViews views) {
        frame.reports().forEach(report -> checkHeading(report, progress, views));
    }

    /** Checks the rest. Any thread may call it. */
    static void checkContents(Frame frame) {
        var begun = new HashSet<WindowId>();
        var buffer = new GroupKeyBuilder();
        for (Report report : frame.reports()) {
            require(isPossible(report.shape()), "a shape");
            for (Block block : report.blocks()) {
                check(block, report.shape(), buffer);
            }
            for (Status status : report.statuses()) {
                check(status, report.shape());
                require(
                        !status.fresh() || begun.add(new WindowId(report.view(), status.window())),
                        "a second start of a window");
            }
        }
    }

    private static void checkHeading(Report report, Progress progress, KnownViews views) {
        ViewShape known = views.shapeOf(report.view()).orElse(null);
        require(known == null || known.equals(report.shape()), "a shape");
        require(report.position() >= 0 && report.position() <= progress.position(), "a position");
        int extraSeries = report.series().size() - SPARE_SERIES;
        require(extraSeries <= 0 || extraSeries <= SERIES_PER_QUERY * views.queriesOf(report.view()), "a series");
        for (WindowSeries series : report.series()) {
            require(isPossible(series), "a series");
        }
    }

    private static void check(Block block, ViewShape shape, GroupKeyBuilder buffer) {
        List<Span> windows = block.windows();
        for (int index = 0; index < windows.size(); index++) {
            require(isPossible(windows.get(index)), "a window");
            require(index == 0 || windows.get(index - 1).compareTo(windows.get(index)) < 0, "an order of windows");
        }
        List<NumberedCells> tables = block.content().byNumber();
        for (int table = 0; table < tables.size(); table++) {
            check(tables.get(table), shape, table % (1 + shape.distributions()) > 0, buffer);
        }
    }

    private static boolean areInRange(long... numbers) {
        boolean areInRange = true;
        for (long number : numbers) {
            areInRange &= number >= 0 && number <= MAX_NUMBER;
        }
        return areInRange;
    }

    private static boolean isPossible(ViewShape shape) {
        return shape.width() > 0
                && shape.folds().getFirst() == Fold.COUNT
                && shape.keys().size() + shape.width() + shape.distributions() <= MAX_COLUMNS;
    }

    private static boolean isPossible(WindowSeries series) {
        long slices = series.slide() / Span.SLICE_MILLIS;
        return isPossible(series.window(series.first()))
                && series.slide() % Span.SLICE_MILLIS == 0
                && slices > 0
                && slices < Integer.MAX_VALUE;
    }

    private static boolean isPossible(Span window) {
        return window.start() % Span.SLICE_MILLIS == 0
                && window.end() % Span.SLICE_MILLIS == 0
                && -2 * QueryDefinition.MAX_MILLIS <= window.start()
                && window.start() < window.end()
                && window.end() <= 2 * QueryDefinition.MAX_MILLIS;
    }

    /** A count or a sum is never negative, and the greatest of no values is -1. */
    private static boolean arePossible(long[] totals, ViewShape shape) {
        return IntStream.range(0, totals.length)
                .allMatch(measure -> isPossible(totals[measure], shape.folds().get(measure)));
    }

    private static boolean isPossible(long total, Fold fold) {
        return total >= (fold == Fold.MAX ? -1 : 0);
    }

    private static void check(Status status, ViewShape shape) {
        require(isPossible(status.window()), "a window");
        require(status.detailBytes() <= Status.MAX_DETAIL_BYTES, "a status of a size");
        require(
                areInRange(status.late()) && (status.sealedAt() == Status.OPEN || areInRange(status.sealedAt())),
                "a seal");
        if (status.withheld() instanceof Withheld withheld) {
            check(withheld, shape);
        }
        status.splits().forEach(split -> check(split, shape));
        require(status.ranks().isEmpty() || shape.distributions() > 0, "a rank reply");
    }

    private static void check(Withheld withheld, ViewShape shape) {
        require(withheld.caps()[0] > 0 && arePossible(withheld.caps(), shape), "a cap");
        require(arePossible(withheld.totals(), shape), "a total");
        require(
                withheld.relativeCaps().stream()
                        .allMatch(cap -> cap.proportion().canLimit(cap.measure(), shape)),
                "a cap");
        if (withheld.coarse() != null) {
            require(arePossible(withheld.coarse().caps(), shape), "a cap");
            check(NumberedCells.of(withheld.coarse().cells()), shape, false, new GroupKeyBuilder());
        }
    }

    private static void check(RangeSplit split, ViewShape shape) {
        DistributionValueRange range = split.range();
        require(range.distribution() >= 0 && range.distribution() < shape.distributions(), "a split");
        require(
                range.low() >= 0
                        && range.low() <= range.high()
                        && split.pieces().size() <= RangeSplit.WAYS,
                "a split");
        require(
                split.pieces().stream()
                        .allMatch(piece -> range.low() <= piece.low()
                                && piece.low() <= piece.high()
                                && piece.high() <= range.high()
                                && piece.high() - piece.low() < Math.max(1, RangeSplit.pieceWidth(range))
                                && piece.count() > 0
                                && piece.count() <= MAX_NUMBER),
                "a split");
    }

    /** A key is checked only when it first crosses, since a frame that fails a check ends its chain. */
    private static void check(NumberedCells cells, ViewShape shape, boolean isHistogram, GroupKeyBuilder buffer) {
        for (int cell = cells.firstNew(); cell < cells.size(); cell++) {
            check(cells.key(cell, buffer), shape, isHistogram);
        }
        for (int measure = 0; measure < (isHistogram ? 1 : cells.width()); measure++) {
            long[] column = cells.columns()[measure];
            long least = 0;
            for (int cell = 0; cell < cells.size(); cell++) {
                least = Math.min(least, column[cell]);
            }
            require(isPossible(least, shape.folds().get(measure)), "a negative total");
        }
    }

    private static void check(GroupKeyBuilder key, ViewShape shape, boolean isHistogram) {
        int at = 0;
        for (Column.Type type : shape.keys()) {
            at = skip(type, key.bytes(), at, key.length());
        }
        require(
                (isHistogram ? skip(Column.Type.INTEGER, key.bytes(), at, key.length()) : at) == key.length(),
                "a cell");
        require(!isHistogram || BucketRangeNumbering.isValid(GroupKeyBuilder.integerAt(key.bytes(), at)), "a bucket");
    }

    private static int skip(Column.Type type, byte[] key, int from, int length) {
        require(from < length, "a key");
        if (type == Column.Type.INTEGER) {
            require(key[from] >= 0 && key[from] <= 8 && from + key[from] < length, "a key");
            return from + 1 + key[from];
        }
        int at = from;
        while (at < length && key[at] != 0) {
            at += key[at] == 1 ? 2 : 1;
        }
        require(at < length && at - from <= MAX_TEXT_BYTES, "a key");
        return at + 1;
    }

    private static void require(boolean holds, String what) {
        if (!holds) {
            throw new CorruptException("the frame has " + what + " that no site would send");
        }
    }
}
