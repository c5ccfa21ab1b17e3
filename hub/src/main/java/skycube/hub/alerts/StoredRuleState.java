package skycube.hub.alerts;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What a hub stores of a {@link RuleState}: the alerts that only a proof can end, and the groups that were resolved.
 *
 * <pre>
 * bytes  the {@link ResolvedGroups}; the distinct sets of sites; entry*
 * entry  its group, the number of its set of sites, since, lastTrueIn, hasFired, its values
 * </pre>
 */
record StoredRuleState(ResolvedGroups resolved, List<Entry> alerts) {
    /** @param lastTrueIn the end of the newest window that has surely had the row */
    record Entry(
            List<String> group,
            Set<String> sites,
            long since,
            long lastTrueIn,
            boolean hasFired,
            SortedMap<String, String> values) {
        private long fingerprint() {
            return (group.hashCode() | 1L) * (((since * 31 + lastTrueIn) * 31 + sites.size()) * 2 + (hasFired ? 1 : 0));
        }
    }

    static StoredRuleState read(ByteReader in) {
        var resolved = ResolvedGroups.read(in);
        List<Set<String>> siteSets = in.list(() -> Set.copyOf(in.list(in::text)));
        return new StoredRuleState(
                resolved,
                in.list(() -> new Entry(
                        in.list(in::text),
                        siteSets.get(in.below(siteSets.size())),
                        in.signed(),
                        in.signed(),
                        in.flag(),
                        Alert.readTexts(in))));
    }

    byte[] toBytes() {
        var out = new ByteWriter();
        resolved.write(out);
        List<Set<String>> siteSets =
                alerts.stream().map(Entry::sites).distinct().toList();
        out.list(siteSets, sites -> out.list(sites.stream().sorted().toList(), out::text));
        out.list(alerts, alert -> {
            out.list(alert.group, out::text).varint(siteSets.indexOf(alert.sites));
            out.signed(alert.since).signed(alert.lastTrueIn).flag(alert.hasFired);
            Alert.writeTexts(alert.values, out);
        });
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
