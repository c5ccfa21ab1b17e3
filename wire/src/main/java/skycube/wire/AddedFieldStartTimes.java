package skycube.wire;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;

/**
 * For each field that was added to the schema, the time from which one site has kept it. In a record that the site was sent
 * before, the field may be null although the record had it.
 *
 * <pre>
 * count (name millis)*
 * </pre>
 */
public record AddedFieldStartTimes(SortedMap<String, Long> millisByField) {
    public static final AddedFieldStartTimes NONE = new AddedFieldStartTimes(new TreeMap<>());

    public AddedFieldStartTimes {
        millisByField = Collections.unmodifiableSortedMap(new TreeMap<>(millisByField));
    }

    public boolean isEmpty() {
        return millisByField.isEmpty();
    }

    public boolean isAnyAfter(long millis) {
        return millisByField.values().stream().anyMatch(from -> from > millis);
    }

    /** The schema's added fields that have no time yet get that one. */
    public AddedFieldStartTimes withFieldsOf(Schema schema, long millis) {
        var times = new TreeMap<>(millisByField);
        schema.fields().stream().filter(schema::isAdded).forEach(field -> times.putIfAbsent(field.name(), millis));
        return new AddedFieldStartTimes(times);
    }

    /** The fields of both. Where they differ, this one's time stays. */
    public AddedFieldStartTimes with(AddedFieldStartTimes other) {
        var times = new TreeMap<>(other.millisByField);
        times.putAll(millisByField);
        return new AddedFieldStartTimes(times);
    }

    public AddedFieldStartTimes only(Set<String> fields) {
        if (Collections.disjoint(fields, millisByField.keySet())) {
            return NONE;
        }
        var times = new TreeMap<>(millisByField);
        times.keySet().retainAll(fields);
        return new AddedFieldStartTimes(times);
    }

    public void write(ByteWriter out) {
        out.varint(millisByField.size());
        millisByField.forEach((field, millis) -> out.text(field).signed(millis));
    }

    public static AddedFieldStartTimes read(ByteReader in) {
        var times = new TreeMap<String, Long>();
        for (int left = in.count(); left > 0; left--) {
            times.put(in.text(), in.signed());
        }
        return new AddedFieldStartTimes(times);
    }
}
