package skycube.wire;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;

/**
 * The part of a {@link QueryDefinition} that makes each row of its answers an alert. Its bytes are the wait, and then a list
 * of the labels' names and values, in the order of the names.
 *
 * @param forMillis how long a row must have been there before its alert fires
 * @param labels what every alert of the rule carries, beside its name and its group columns
 */
public record AlertRule(long forMillis, SortedMap<String, String> labels) {
    public static final int MAX_LABELS = 32;

    public AlertRule {
        labels = Collections.unmodifiableSortedMap(new TreeMap<>(labels));
    }

    void write(ByteWriter out) {
        out.varint(forMillis)
                .list(
                        List.copyOf(labels.entrySet()),
                        label -> out.text(label.getKey()).text(label.getValue()));
    }

    static AlertRule read(ByteReader in) {
        long forMillis = in.varint();
        if (forMillis < 0 || forMillis > QueryDefinition.MAX_MILLIS) {
            throw new CorruptException("an alert waits for " + forMillis + " ms, which no hub accepts");
        }
        var labels = new TreeMap<String, String>();
        for (int left = in.below(MAX_LABELS + 1); left > 0; left--) {
            labels.put(in.text(), in.text());
        }
        return new AlertRule(forMillis, labels);
    }
}
