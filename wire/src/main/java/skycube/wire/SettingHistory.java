package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The values that a site's or the fleet's settings had before. It is replicated with them, so that a node can tell an
 * outdated topology file from an edited one.
 *
 * <pre>
 * count (number setting value)*
 * </pre>
 *
 * @param entries the oldest first. Beyond {@link #MAX_ENTRIES} the oldest is forgotten, and a file with it counts as edited.
 */
public record SettingHistory(List<Entry> entries) {
    public static final int MAX_ENTRIES = 64;
    public static final SettingHistory EMPTY = new SettingHistory(List.of());

    /** @param number counts the replaced values from 1 */
    public record Entry(long number, String setting, String value) {}

    public SettingHistory {
        entries = List.copyOf(entries);
    }

    /** How many values were ever replaced. A node notes this when it starts. */
    public long count() {
        return entries.isEmpty() ? 0 : entries.getLast().number();
    }

    public boolean hasReplaced(String setting, String value) {
        return entries.stream().anyMatch(old -> old.setting.equals(setting) && old.value.equals(value));
    }

    /** Adds each value that a change replaces. */
    public SettingHistory after(SortedMap<String, String> before, Map<String, String> changed) {
        var next = new ArrayList<>(entries);
        long number = count();
        for (var old : before.entrySet()) {
            if (!old.getValue().equals(changed.get(old.getKey()))) {
                next.add(new Entry(++number, old.getKey(), old.getValue()));
            }
        }
        return new SettingHistory(next.subList(Math.max(0, next.size() - MAX_ENTRIES), next.size()));
    }

    /**
     * Returns the settings in which a file has changed to an outdated value. That is a value which was replaced, unless the
     * node's last file had the value in force and was loaded after the replacement: then the operator is going back on
     * purpose. That looks just like an old file which was put back by mistake, so it must not cost data.
     *
     * @param lastCount the {@link #count} when the node last started
     * @param keepingLess the settings in which the file keeps or counts less than the value in force
     */
    public List<String> outdated(
            Map<String, String> file,
            Map<String, String> lastFile,
            long lastCount,
            Map<String, String> inForce,
            Set<String> keepingLess) {
        return entries.stream()
                .filter(old -> old.value.equals(file.get(old.setting))
                        && !old.value.equals(lastFile.get(old.setting))
                        && !old.value.equals(inForce.get(old.setting)))
                .filter(old -> old.number > lastCount
                        || keepingLess.contains(old.setting)
                        || !Objects.equals(lastFile.get(old.setting), inForce.get(old.setting)))
                .map(Entry::setting)
                .distinct()
                .toList();
    }

    public void write(ByteWriter out) {
        out.list(entries, entry -> out.varint(entry.number).text(entry.setting).text(entry.value));
    }

    public static SettingHistory read(ByteReader in) {
        return new SettingHistory(in.list(() -> new Entry(in.varint(), in.text(), in.text())));
    }
}
