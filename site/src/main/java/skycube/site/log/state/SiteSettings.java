package skycube.site.log.state;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.RollUpDimensions;
import skycube.site.Retention;

/**
 * Values of the settings that a site's three nodes must agree on: all of them, or only those that are to change. Most are
 * milliseconds; those about the roll-up are the bits of {@link RollUpDimensions}.
 *
 * <pre>
 * count (key millis)*     a key is its place in {@link Key}
 * </pre>
 */
public record SiteSettings(Map<Key, Long> millis) {
    public enum Key {
        RECORDS("retention.records"),
        MINUTES("retention.minutes"),
        HOURS("retention.hours"),
        LATENESS("lateness"),
        ROLLUP_LEFT_OUT("the dimensions that the roll-up leaves out"),
        ROLLUP_ERASED("the dimensions with rollup: false"),
        PRODUCER_WAIT("producer_wait");

        private final String inTopology;

        Key(String inTopology) {
            this.inTopology = inTopology;
        }

        /** Whether the site would delete something under the one value that it keeps under the other. */
        private boolean keepsLess(long value, long other) {
            return switch (this) {
                case RECORDS, MINUTES, HOURS -> value < other;
                case ROLLUP_ERASED -> (value & ~other) != 0;
                case LATENESS, ROLLUP_LEFT_OUT, PRODUCER_WAIT -> false;
            };
        }

        private String format(long value) {
            if (this == ROLLUP_LEFT_OUT || this == ROLLUP_ERASED) {
                return BitSet.valueOf(new long[] {value << 1}).toString();
            }
            return value % 3_600_000 == 0
                    ? value / 3_600_000 + "h"
                    : value % 1_000 == 0 ? value / 1_000 + "s" : value + "ms";
        }
    }

    public static final long DEFAULT_PRODUCER_WAIT_MILLIS = 900_000;

    /** These hold in a new log, until its first leader has committed its own. */
    public static final SiteSettings INITIAL = of(
            new Retention(
                    Duration.ofHours(24).toMillis(),
                    Duration.ofDays(7).toMillis(),
                    Duration.ofDays(400).toMillis()),
            2_000);

    public SiteSettings {
        var sorted = new EnumMap<Key, Long>(Key.class);
        sorted.putAll(millis);
        millis = Collections.unmodifiableMap(sorted);
    }

    public static SiteSettings of(Retention retention, long latenessMillis) {
        return new SiteSettings(Map.of(
                        Key.RECORDS, retention.recordsMillis(),
                        Key.MINUTES, retention.minutesMillis(),
                        Key.HOURS, retention.hoursMillis(),
                        Key.LATENESS, latenessMillis))
                .with(RollUpDimensions.ALL)
                .withProducerWait(DEFAULT_PRODUCER_WAIT_MILLIS);
    }

    public SiteSettings withProducerWait(long waitMillis) {
        return with(new SiteSettings(Map.of(Key.PRODUCER_WAIT, waitMillis)));
    }

    public SiteSettings with(RollUpDimensions rollUp) {
        return with(new SiteSettings(
                Map.of(Key.ROLLUP_LEFT_OUT, rollUp.leftOutBits(), Key.ROLLUP_ERASED, rollUp.erasedBits())));
    }

    public RollUpDimensions rollUp() {
        return new RollUpDimensions(get(Key.ROLLUP_LEFT_OUT), get(Key.ROLLUP_ERASED));
    }

    public Retention retention() {
        return new Retention(get(Key.RECORDS), get(Key.MINUTES), get(Key.HOURS));
    }

    /** How long after its own time a record may be sent without turning late. */
    public long latenessMillis() {
        return get(Key.LATENESS);
    }

    /** For how long of its serving the site holds the seal for a producer with a lease. */
    public long producerWaitMillis() {
        return get(Key.PRODUCER_WAIT);
    }

    public boolean isEmpty() {
        return millis.isEmpty();
    }

    public SiteSettings with(SiteSettings changes) {
        var changed = new EnumMap<Key, Long>(Key.class);
        changed.putAll(millis);
        changed.putAll(changes.millis);
        return new SiteSettings(changed);
    }

    /** Returns those of these values that the other settings do not share. */
    public SiteSettings differingFrom(SiteSettings other) {
        return new SiteSettings(millis.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(other.millis.get(entry.getKey())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** The values by their names in the topology. */
    public SortedMap<String, String> byName() {
        var values = new TreeMap<String, String>();
        millis.forEach((key, value) -> values.put(key.inTopology, key.format(value)));
        return values;
    }

    /** The names of the settings under which the site would delete what it keeps under the other values. */
    public Set<String> keepingLessThan(SiteSettings other) {
        return millis.keySet().stream()
                .filter(key -> key.keepsLess(get(key), other.get(key)))
                .map(key -> key.inTopology)
                .collect(Collectors.toSet());
    }

    public SiteSettings without(List<String> names) {
        return new SiteSettings(millis.entrySet().stream()
                .filter(entry -> !names.contains(entry.getKey().inTopology))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    public ByteWriter write(ByteWriter out) {
        out.varint(millis.size());
        millis.forEach((key, value) -> out.varint(key.ordinal()).varint(value));
        return out;
    }

    public static SiteSettings read(ByteReader in) {
        var millis = new EnumMap<Key, Long>(Key.class);
        for (int left = in.count(); left > 0; left--) {
            millis.put(Key.values()[in.below(Key.values().length)], in.varint());
        }
        return new SiteSettings(millis);
    }

    @Override
    public String toString() {
        return millis.entrySet().stream()
                .map(entry -> entry.getKey().inTopology + " " + entry.getKey().format(entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    private long get(Key key) {
        return requireNonNull(millis.get(key), key.inTopology);
    }
}
