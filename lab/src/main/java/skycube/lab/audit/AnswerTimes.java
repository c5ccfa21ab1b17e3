package skycube.lab.audit;

import java.io.PrintStream;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** What {@link FreshnessAudit} has measured, in milliseconds. */
public final class AnswerTimes {
    /** From a batch's receipt to the first answer that covers it, for the followed queries. */
    public final Freshness followed = new Freshness();

    /** For each cold read and site, how long ago the oldest batch that the answer lacks got its receipt. */
    public final Freshness unfollowed = new Freshness();

    public final Map<String, Histogram> followedBySite = new HashMap<>();
    public final Map<QueryKind, Histogram> followedByKind = new EnumMap<>(QueryKind.class);

    /** From a window's end until an answer has every site's seal, until such an answer is exact, and until it is final. */
    public final Histogram toSealed = histogram();

    public final Histogram toExact = histogram();
    public final Histogram toFinal = histogram();
    public final Map<QueryKind, Histogram> toFinalByKind = new EnumMap<>(QueryKind.class);

    public final Histogram firstPages = histogram();
    public final Histogram coldReads = histogram();

    /** The first minute stands apart, since names cross and code is compiled in it. */
    public record Freshness(Histogram firstMinute, Histogram later) {
        Freshness() {
            this(histogram(), histogram());
        }

        public Histogram all() {
            return sum(Stream.of(firstMinute, later));
        }

        void record(long runMillis, long ageMillis) {
            (runMillis <= 60_000 ? firstMinute : later).recordValue(ageMillis);
        }

        private void print(PrintStream out, String whose) {
            FreshnessAudit.print(out, whose, all());
            if (later.getTotalCount() > 0) {
                FreshnessAudit.print(out, "  first minute", firstMinute);
                FreshnessAudit.print(out, "  later", later);
            }
        }
    }

    public static Histogram histogram() {
        return new Histogram(3);
    }

    public static Histogram sum(Stream<Histogram> parts) {
        Histogram sum = histogram();
        parts.forEach(sum::add);
        return sum;
    }

    void print(PrintStream out) {
        followed.print(out, "freshness");
        if (coldReads.getTotalCount() > 0) {
            unfollowed.print(out, "of unfollowed queries");
            FreshnessAudit.print(out, "cold read", coldReads);
        }
        FreshnessAudit.print(out, "window's end to final", toFinal);
        FreshnessAudit.print(out, "first page", firstPages);
    }
}
