package skycube.lab.sim.judge;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The values that simulated queries select, as SQL and as Java. NaN stands for null. */
public enum SelectedValue {
    HITS("count(*)", List::size),
    ERRORS("count(*) FILTER (WHERE status >= 500)", hits -> errors(hits).count()),
    TOTAL_BYTES("sum(bytes)", hits -> sum(hits.stream().mapToLong(LoggedRequest::bytes))),
    ERROR_BYTES(
            "sum(bytes) FILTER (WHERE status >= 500)", hits -> sum(errors(hits).mapToLong(LoggedRequest::bytes))),
    ERROR_RATE(
            "count(*) FILTER (WHERE status >= 500) / count(*)",
            hits -> (double) errors(hits).count() / hits.size()),
    MARGIN(
            "count(*) - 3 * count(*) FILTER (WHERE status >= 500)",
            hits -> hits.size() - 3 * errors(hits).count()),
    MEAN("avg(latency_us)", hits -> mean(latencies(hits.stream()).sum(), hits.size())),
    SLOWEST("max(latency_us)", hits -> percentile(100, latencies(hits.stream()))),
    FASTEST("min(latency_us)", hits -> percentile(0, latencies(hits.stream()))),
    FASTEST_ERROR("min(latency_us) FILTER (WHERE status >= 500)", hits -> percentile(0, latencies(errors(hits)))),
    P50("percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_us)", hits -> percentile(50, latencies(hits.stream()))),
    P99("percentile_disc(0.99) WITHIN GROUP (ORDER BY latency_us)", hits -> percentile(99, latencies(hits.stream()))),
    P90_ERROR_BYTES(
            "percentile_disc(0.9) WITHIN GROUP (ORDER BY bytes) FILTER (WHERE status >= 500)",
            hits -> percentile(90, errors(hits).mapToLong(LoggedRequest::bytes))),
    MEDIAN("median(latency_us)", hits -> interpolated(0.5, latencies(hits.stream()))),
    SMOOTH_P95_ERROR_BYTES(
            "quantile_cont(bytes, 0.95) FILTER (WHERE status >= 500)",
            hits -> interpolated(0.95, errors(hits).mapToLong(LoggedRequest::bytes))),
    NEWEST("max(ts)", hits -> percentile(100, hits.stream().mapToLong(LoggedRequest::booked))),
    OLDEST_EVENT("min(event_ts)", hits -> percentile(0, hits.stream().mapToLong(LoggedRequest::time))),
    MEAN_SPEED(
            "sum(%s) / count(%1$s)".formatted(Speeds.SQL),
            hits -> Speeds.sum(hits) / Speeds.of(hits).count()),
    TOP_SPEED("max(%s)".formatted(Speeds.SQL), hits -> Speeds.of(hits).max().orElse(Double.NaN)),
    LEAST_SLACK(
            "min(per_record(subtract(latency_us, bytes)))",
            hits -> hits.stream()
                    .mapToDouble(hit -> hit.latency() - hit.bytes())
                    .min()
                    .orElse(Double.NaN)),
    TOTAL_SLACK(
            "sum(per_record(subtract(latency_us, bytes)))",
            hits -> sum(hits.stream().mapToLong(hit -> hit.latency() - hit.bytes()))),
    MEDIAN_REST(
            "median(per_record(remainder(bytes, 1000)))",
            hits -> interpolated(0.5, hits.stream().mapToLong(hit -> hit.bytes() % 1_000))),
    SPREAD(
            "stddev_samp(latency_us)",
            hits -> Math.sqrt(coMoment(hits, LoggedRequest::latency, LoggedRequest::latency)
                    / (hits.size() * (hits.size() - 1.0)))),
    CORRELATION("corr(bytes, latency_us)", SelectedValue::correlation);

    /** Bytes for each microsecond of latency beyond a whole millisecond. The divisor is sometimes 0, and the speed then null. */
    private static final class Speeds {
        static final String SQL = "per_record(divide(to_double(bytes), to_double(remainder(latency_us, 1000))))";

        static DoubleStream of(List<LoggedRequest> hits) {
            return hits.stream()
                    .mapToDouble(hit -> (double) hit.bytes() / (hit.latency() % 1_000))
                    .filter(Double::isFinite);
        }

        static double sum(List<LoggedRequest> hits) {
            return of(hits).mapToObj(BigDecimal::new)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .doubleValue();
        }
    }

    /** What the usual seeds draw from. One more would give each of them other queries, and lose the bugs that they pin. */
    public static final List<SelectedValue> USUAL = List.of(values()).subList(0, MEDIAN.ordinal());

    private final String sql;
    private final ToDoubleFunction<List<LoggedRequest>> function;

    SelectedValue(String sql, ToDoubleFunction<List<LoggedRequest>> function) {
        this.sql = sql;
        this.function = function;
    }

    String sql() {
        return sql;
    }

    String alias() {
        return name().toLowerCase(Locale.ROOT);
    }

    double of(List<LoggedRequest> hits) {
        return function.applyAsDouble(hits);
    }

    /** Whether it is a count or a sum, whose lower bound may never fall. */
    boolean rises() {
        return compareTo(ERROR_BYTES) <= 0;
    }

    public boolean isPercentile() {
        return sql.matches("(percentile|quantile|median).*");
    }

    private static Stream<LoggedRequest> errors(List<LoggedRequest> hits) {
        return hits.stream().filter(hit -> hit.status() >= 500);
    }

    private static LongStream latencies(Stream<LoggedRequest> hits) {
        return hits.mapToLong(LoggedRequest::latency);
    }

    private static double sum(LongStream values) {
        return values.asDoubleStream().reduce(Double::sum).orElse(Double.NaN);
    }

    /** The covariance times the square of the count, rounded only at the end. */
    private static double coMoment(
            List<LoggedRequest> hits, ToLongFunction<LoggedRequest> x, ToLongFunction<LoggedRequest> y) {
        BigInteger ofX = BigInteger.ZERO;
        BigInteger ofY = BigInteger.ZERO;
        BigInteger ofProducts = BigInteger.ZERO;
        for (LoggedRequest hit : hits) {
            BigInteger one = BigInteger.valueOf(x.applyAsLong(hit));
            BigInteger other = BigInteger.valueOf(y.applyAsLong(hit));
            ofX = ofX.add(one);
            ofY = ofY.add(other);
            ofProducts = ofProducts.add(one.multiply(other));
        }
        return ofProducts
                .multiply(BigInteger.valueOf(hits.size()))
                .subtract(ofX.multiply(ofY))
                .doubleValue();
    }

    private static double correlation(List<LoggedRequest> hits) {
        double spreads = Math.sqrt(coMoment(hits, LoggedRequest::bytes, LoggedRequest::bytes))
                * Math.sqrt(coMoment(hits, LoggedRequest::latency, LoggedRequest::latency));
        return Math.clamp(coMoment(hits, LoggedRequest::bytes, LoggedRequest::latency) / spreads, -1.0, 1.0);
    }

    /** As in DuckDB, the quotient is rounded to 64 bits and then to a double. */
    private static double mean(long sum, int count) {
        if (count == 0) {
            return Double.NaN;
        }
        int shift = Long.SIZE - 1 - Math.getExponent(sum == 0 ? 1 : (double) sum / count);
        BigDecimal quotient = new BigDecimal(BigInteger.valueOf(sum).shiftLeft(shift))
                .divide(BigDecimal.valueOf(count), 0, RoundingMode.HALF_EVEN);
        return Math.scalb(quotient.toBigInteger().doubleValue(), -shift);
    }

    private static double interpolated(double fraction, LongStream values) {
        long[] sorted = values.sorted().toArray();
        if (sorted.length == 0) {
            return Double.NaN;
        }
        double place = fraction * (sorted.length - 1);
        double weight = place - Math.floor(place);
        return sorted[(int) place] * (1 - weight) + sorted[(int) Math.ceil(place)] * weight;
    }

    private static double percentile(int percent, LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[Math.max(1, Math.ceilDiv(percent * sorted.length, 100)) - 1];
    }
}
