package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What a hub stores of a {@link RuleState}: the alerts that only a proof can end, and the groups that were resolved.
 *
 * <pre>
 * bytes    the {@link ResolvedGroups}; the sites of each distinct {@link AlertHolders}; entry*; silence?
 * entry    its group, the number of its holders, since, lastTrueIn, hasFired, its values
 * silence  from format 10 on, for each of the holders: (site, how many producers were silent before)*
 * </pre>
 */
record StoredRuleState(ResolvedGroups resolved, List<Entry> alerts) {
    /** @param lastTrueIn the end of the newest window that has surely had the row */
    record Entry(
            List<String> group,
            AlertHolders holders,
            long since,
            long lastTrueIn,
            boolean hasFired,
            SortedMap<String, String> values) {
        private long fingerprint() {
            return (group.hashCode() | 1L)
                    * (((since * 31 + lastTrueIn) * 31
                                            + holders.sites().size() * 31L
                                            + holders.silentBefore().hashCode())
                                    * 2
                            + (hasFired ? 1 : 0));
        }
    }

    static StoredRuleState read(ByteReader in) {
        var resolved = ResolvedGroups.read(in);
        List<Set<String>> siteSets = in.list(() -> Set.copyOf(in.list(in::text)));
        List<Function<List<AlertHolders>, Entry>> entries = in.list(() -> readEntry(in, siteSets.size()));
        var holders = new ArrayList<AlertHolders>();
        for (Set<String> sites : siteSets) {
            var silent = new HashMap<String, Integer>();
            for (int left = in.remaining() > 0 ? in.count() : 0; left > 0; left--) {
                silent.put(in.text(), in.below(Integer.MAX_VALUE));
            }
            holders.add(new AlertHolders(sites, silent));
        }
        return new StoredRuleState(
                resolved, entries.stream().map(entry -> entry.apply(holders)).toList());
    }

    /** The holders are whole only after the last entry. */
    private static Function<List<AlertHolders>, Entry> readEntry(ByteReader in, int distinctHolders) {
        List<String> group = in.list(in::text);
        int number = in.below(distinctHolders);
        long since = in.signed();
        long lastTrueIn = in.signed();
        boolean hasFired = in.flag();
        SortedMap<String, String> values = Alert.readTexts(in);
        return holders -> new Entry(group, holders.get(number), since, lastTrueIn, hasFired, values);
    }

    byte[] toBytes(boolean withSilence) {
        var out = new ByteWriter();
        resolved.write(out);
        var numbers = new LinkedHashMap<AlertHolders, Integer>();
        alerts.forEach(alert -> numbers.putIfAbsent(alert.holders, numbers.size()));
        out.list(
                numbers.keySet(),
                holders -> out.list(holders.sites().stream().sorted().toList(), out::text));
        out.list(alerts, alert -> {
            out.list(alert.group, out::text).varint(numbers.getOrDefault(alert.holders, 0));
            out.signed(alert.since).signed(alert.lastTrueIn).flag(alert.hasFired);
            Alert.writeTexts(alert.values, out);
        });
        if (withSilence) {
            numbers.keySet()
                    .forEach(holders -> out.list(
                            new TreeMap<>(holders.silentBefore()).entrySet(),
                            site -> out.text(site.getKey()).varint(site.getValue())));
        }
        return out.toArray();
    }

    /** It changes when the state is worth storing again, which new values alone do not make it. */
    long fingerprint() {
        return resolved.size() + alerts.stream().mapToLong(Entry::fingerprint).sum();
    }

    /** The end of the oldest window from which one of the alerts must go on. */
    OptionalLong resumesIn() {
        return alerts.stream().mapToLong(Entry::lastTrueIn).min();
    }
}
