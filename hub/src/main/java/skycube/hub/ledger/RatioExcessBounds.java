package skycube.hub.ledger;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.ViewShape;
import skycube.hub.ledger.Histograms.End;
import skycube.wire.CountAboveBucket;
import skycube.wire.ProportionalLimit;
import skycube.wire.RelativeCap;
import skycube.wire.Report.Withheld;

/**
 * The greatest excess over a {@link MeasureRatio} that each of one site's groups can have. A {@link RelativeCap} means nothing without the chain
 * that sent it, so before that chain is forgotten, what the cap proves of each group is kept. At equal coverage a ceiling therefore never
 * rises, and an answer that it has made exact stays exact.
 *
 * @param kept what earlier chains and the other hub have proved at the present coverage; never changed
 */
public record RatioExcessBounds(SiteTotals site, ViewShape shape, Map<MeasureRatio, Excesses> kept) {
    /** @param byRow of the site's groups. Those that came later had no name yet. */
    public record Excesses(double unnamed, double[] byRow) {
        public double of(int row) {
            return row < byRow.length ? byRow[row] : unnamed;
        }
    }

    /** By the site's rows: how much of a measure is known, and how much of that the present chain has delivered. */
    private record Delivered(long[] known, long[] own) {}

    /** The ratios on which the site has reported a cap at the present coverage. */
    public Stream<MeasureRatio> ratios() {
        return Stream.concat(kept.keySet().stream(), caps().map(MeasureRatio::of))
                .distinct();
    }

    public boolean isEmpty() {
        return kept.isEmpty()
                && (!(site.withheld() instanceof Withheld withheld)
                        || withheld.relativeCaps().isEmpty());
    }

    public Excesses over(MeasureRatio ratio) {
        int plain = ratio.measure() < shape.width() ? ratio.measure() : 0;
        double cap = caps().filter(one -> MeasureRatio.of(one).bounds(ratio))
                .mapToDouble(one -> one.proportion().of(0))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        SiteTotalsByRow groups = site.groups();
        Delivered delivered = delivered(ratio.measure());
        double[] byRow = new double[groups.size()];
        for (int row = 0; row < byRow.length; row++) {
            double known = delivered.known[row] - ratio.factor() * (double) groups.known(row, ratio.per());
            double own = delivered.own[row] - ratio.factor() * (double) groups.own(row, ratio.per());
            byRow[row] = Math.min(known + (double) (site.furthest(row, plain) - groups.known(row, plain)), own + cap);
        }
        double unnamed = Math.min(cap, site.caps() instanceof long[] caps ? (double) caps[plain] : 0);
        for (Map.Entry<MeasureRatio, Excesses> proved : kept.entrySet()) {
            if (proved.getKey().bounds(ratio)) {
                double steeper = (double) ratio.factor() - proved.getKey().factor();
                Excesses excesses = proved.getValue();
                unnamed = Math.min(unnamed, excesses.unnamed);
                Arrays.setAll(
                        byRow,
                        row -> Math.min(
                                byRow[row], excesses.of(row) - steeper * (double) groups.known(row, ratio.per())));
            }
        }
        return new Excesses(unnamed, byRow);
    }

    /** Returns the same ceilings in a form that no longer needs the present chain. */
    Map<MeasureRatio, Excesses> detached() {
        var all = new LinkedHashMap<MeasureRatio, Excesses>();
        ratios().limit(RelativeCap.MAX_COUNT).forEach(ratio -> all.put(ratio, over(ratio)));
        return all.isEmpty() ? Map.of() : all;
    }

    /**
     * Returns what to keep so as to know all that the other hub does about the same records.
     *
     * @param rows for each row of the other's groups, the same group's row here
     */
    Map<MeasureRatio, Excesses> narrowedTo(RatioExcessBounds other, int[] rows) {
        var all = new LinkedHashMap<>(kept);
        other.detached().forEach((ratio, theirs) -> {
            Excesses ours = over(ratio);
            double[] byRow = new double[ours.byRow.length];
            Arrays.fill(byRow, theirs.unnamed);
            for (int row = 0; row < rows.length; row++) {
                byRow[rows[row]] = theirs.of(row);
            }
            Arrays.setAll(byRow, row -> Math.min(byRow[row], ours.of(row)));
            if (all.size() < RelativeCap.MAX_COUNT || all.containsKey(ratio)) {
                all.put(ratio, new Excesses(Math.min(ours.unnamed, theirs.unnamed), byRow));
            }
        });
        return all.isEmpty() ? Map.of() : all;
    }

    long heapBytes() {
        long bytes = 0;
        for (Excesses excesses : kept.values()) {
            bytes += 100 + (long) Double.BYTES * excesses.byRow.length;
        }
        return bytes;
    }

    /** Writes for each ratio: measure, per, factor, the excess of the unnamed, the number of rows, and the excess of each. */
    void write(ByteWriter out) {
        kept.forEach((ratio, excesses) -> {
            out.varint(ratio.measure()).varint(ratio.per()).varint(Float.floatToIntBits(ratio.factor()));
            out.fixed(Double.doubleToLongBits(excesses.unnamed)).varint(excesses.byRow.length);
            Arrays.stream(excesses.byRow).forEach(excess -> out.fixed(Double.doubleToLongBits(excess)));
        });
    }

    /** Reads to the end. */
    static Map<MeasureRatio, Excesses> read(ViewShape shape, ByteReader in) {
        var kept = new LinkedHashMap<MeasureRatio, Excesses>();
        while (in.remaining() > 0) {
            int limit = Integer.MAX_VALUE;
            var ratio = new MeasureRatio(in.below(limit), in.below(limit), Float.intBitsToFloat(in.below(limit)));
            if (!new ProportionalLimit(ratio.per(), ratio.factor(), 0).canLimit(ratio.measure(), shape)) {
                throw new CorruptException("expected a ratio of " + shape + ", found " + ratio);
            }
            var excesses = new Excesses(Double.longBitsToDouble(in.fixed()), new double[in.count()]);
            Arrays.setAll(excesses.byRow, _ -> Double.longBitsToDouble(in.fixed()));
            kept.put(ratio, excesses);
        }
        return kept.isEmpty() ? Map.of() : kept;
    }

    private Stream<RelativeCap> caps() {
        return site.withheld() instanceof Withheld withheld
                ? withheld.relativeCaps().stream().filter(cap -> !cap.limitsGrowth())
                : Stream.empty();
    }

    private Delivered delivered(int measure) {
        SiteTotalsByRow groups = site.groups();
        var delivered = new Delivered(new long[groups.size()], new long[groups.size()]);
        // Without histograms, any of a group's records may lie above the bucket.
        int plain = measure >= shape.width() && site.lacksHistograms() ? 0 : measure;
        for (int row = 0; plain < shape.width() && row < groups.size(); row++) {
            delivered.known[row] = groups.known(row, plain);
            delivered.own[row] = groups.own(row, plain);
        }
        CountAboveBucket.of(plain, shape).ifPresent(values -> {
            List<SiteTotalsByRow> histogram = List.of(site.histogram(values.distribution()));
            var known = new Histograms(histogram);
            Histograms own =
                    histogram.getFirst().hasInherited() ? new Histograms(histogram, SiteTotalsByRow::own) : known;
            for (int row = 0; row < groups.size(); row++) {
                delivered.known[row] = known.countAbove((int) groups.number(row), values.bucket(), End.HIGHEST);
                delivered.own[row] = own.countAbove((int) groups.number(row), values.bucket(), End.HIGHEST);
            }
        });
        return delivered;
    }
}
