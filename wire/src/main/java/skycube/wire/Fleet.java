package skycube.wire;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Digest;
import skycube.cube.Schema;

/**
 * The one description of the cluster that decides what an answer is about. It travels in the {@link Catalog}, so both
 * hubs and every site's log have a copy. Each version comes from the one before it, with the agreement of all its hubs.
 * A topology file only asks for a change.
 *
 * <pre>
 * version foundedAt schema hubs(name joinedIn)* sites* finalsMillis history
 * </pre>
 *
 * @param version 0 for a draft, which a hub reads from its file and uses only until it has heard the others
 * @param foundedAt when a hub made version 1
 * @param finalsMillis how long the hubs keep final answers
 */
public record Fleet(
        long version,
        long foundedAt,
        Schema schema,
        List<Hub> hubs,
        List<FleetSite> sites,
        long finalsMillis,
        SettingHistory history)
        implements Catalog.Entry {
    /** Retired sites count too, because the answers of their time name them. */
    public static final int MAX_SITES = 2_000;

    /** Of all sites together. None can be forgotten, because a question about the past goes by the regions of its time. */
    public static final int MAX_REGION_CHANGES = 256;

    public static final String HUBS = "hubs";
    public static final String FINALS = "retention.finals";

    /** The last two keys only decide between hubs that each founded a new cluster at the same time. */
    private static final Comparator<Fleet> PRECEDENCE = Comparator.comparingLong(Fleet::version)
            .thenComparingLong(fleet -> -fleet.foundedAt)
            .thenComparingLong(Fleet::digest);

    /** @param joinedIn the version that added it, which shows whether it was removed and added again */
    public record Hub(String name, long joinedIn) {}

    public Fleet {
        hubs = hubs.stream().sorted(Comparator.comparing(Hub::name)).toList();
        sites = sites.stream().sorted(Comparator.comparing(FleetSite::name)).toList();
    }

    public static Fleet draft(Layout file, long finalsMillis) {
        return new Fleet(
                0,
                0,
                file.schema(),
                file.hubs().stream().map(name -> new Hub(name, 1)).toList(),
                file.sites().stream().map(FleetSite::of).toList(),
                finalsMillis,
                SettingHistory.EMPTY);
    }

    public boolean isDraft() {
        return version == 0;
    }

    /** Turns a draft into version 1. */
    public Fleet founded(long time) {
        return new Fleet(1, time, schema, hubs, sites, finalsMillis, history);
    }

    /** Makes this edit of the earlier version into the version with that number. */
    public Fleet succeeding(Fleet earlier, long number) {
        return new Fleet(
                number,
                foundedAt,
                schema,
                hubs,
                sites,
                finalsMillis,
                earlier.history.after(earlier.settings(), settings()));
    }

    public Fleet withHistory(SettingHistory next) {
        return new Fleet(version, foundedAt, schema, hubs, sites, finalsMillis, next);
    }

    /** The values that a topology file can ask to change, by their names. */
    public SortedMap<String, String> settings() {
        var values = new TreeMap<>(Map.of(HUBS, hubNames().toString(), FINALS, String.valueOf(finalsMillis)));
        for (FleetSite site : sites) {
            values.put(regionOf(site), site.place().region());
            if (site.since() != Long.MIN_VALUE) {
                values.put(sinceOf(site), String.valueOf(site.since()));
            }
            if (site.until() != Long.MAX_VALUE) {
                values.put(untilOf(site), String.valueOf(site.until()));
            }
        }
        return values;
    }

    public static String regionOf(FleetSite site) {
        return "the region of " + site.name();
    }

    public int regionChanges() {
        return sites.stream().mapToInt(site -> site.regionChanges().size()).sum();
    }

    public static String sinceOf(FleetSite site) {
        return "the since of " + site.name();
    }

    public static String untilOf(FleetSite site) {
        return "the until of " + site.name();
    }

    public Fleet withHubs(List<Hub> next) {
        return new Fleet(version, foundedAt, schema, next, sites, finalsMillis, history);
    }

    public Fleet withFinalsMillis(long next) {
        return new Fleet(version, foundedAt, schema, hubs, sites, next, history);
    }

    /** Adds the site, or replaces the one of that name. */
    public Fleet with(FleetSite site) {
        Stream<FleetSite> others = sites.stream().filter(other -> !other.name().equals(site.name()));
        return new Fleet(
                version,
                foundedAt,
                schema,
                hubs,
                Stream.concat(others, Stream.of(site)).toList(),
                finalsMillis,
                history);
    }

    public Optional<FleetSite> site(String name) {
        return sites.stream().filter(site -> site.name().equals(name)).findFirst();
    }

    public Optional<Hub> hub(String name) {
        return hubs.stream().filter(hub -> hub.name().equals(name)).findFirst();
    }

    public List<String> hubNames() {
        return hubs.stream().map(Hub::name).toList();
    }

    public Optional<String> otherHub(String name) {
        return hubNames().stream().filter(other -> !other.equals(name)).findFirst();
    }

    /** Whether that hub was one of the fleet's, as far as the history goes back, and is not now. */
    public boolean hasRemoved(String name) {
        return hub(name).isEmpty()
                && history.entries().stream().flatMap(Fleet::hubsIn).anyMatch(name::equals);
    }

    /** The number in the history of the newest change that removed a hub which has not been added again, or 0. */
    public long lastRemoval() {
        return history.entries().stream()
                .filter(entry -> hubsIn(entry).anyMatch(name -> hub(name).isEmpty()))
                .mapToLong(SettingHistory.Entry::number)
                .max()
                .orElse(0);
    }

    /** The names of the earlier version's sites that begin later in this one. */
    public Set<String> sitesPostponedFrom(Fleet earlier) {
        return sites.stream()
                .filter(site -> site.since() > earlier.orAbsent(site).since())
                .map(FleetSite::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Says why a site node whose topology gives that schema must not run, if it must not. */
    public Optional<String> conflictWith(Schema siteSchema) {
        if (schema.equals(siteSchema)) {
            return Optional.empty();
        }
        return Optional.of(
                ("the topology's schema is %s, but the cluster's is %s. It cannot change, since stored totals"
                                + " and answers rest on it: put the topology right")
                        .formatted(SchemaFormat.describe(siteSchema), SchemaFormat.describe(schema)));
    }

    public boolean supersedes(Fleet other) {
        return this != other && !equals(other) && PRECEDENCE.compare(this, other) > 0;
    }

    /** Windows that end by this time have the same answers under both versions. */
    public long firstDifferenceFrom(Fleet earlier) {
        return sites.stream()
                .mapToLong(site -> site.firstDifferenceFrom(earlier.orAbsent(site)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The hubs must agree on this version by this time, or a window that it changes could be final already. */
    public long deadlineAfter(Fleet earlier) {
        return sites.stream()
                .mapToLong(site -> site.deadlineAfter(earlier.orAbsent(site)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Lets the regions, write-offs and losses that are new since the earlier version be agreed at that later time instead. */
    public Fleet withChangesPostponed(Fleet earlier, long time) {
        List<FleetSite> postponed = sites.stream()
                .map(site -> site.withChangesPostponed(earlier.orAbsent(site), time))
                .toList();
        return new Fleet(version, foundedAt, schema, hubs, postponed, finalsMillis, history);
    }

    public long digest() {
        var out = new ByteWriter();
        write(out);
        return Digest.of(out.toArray());
    }

    @Override
    public void write(ByteWriter out) {
        SchemaFormat.write(schema, out.varint(version).signed(foundedAt));
        out.list(hubs, hub -> out.text(hub.name).varint(hub.joinedIn))
                .list(sites, site -> site.write(out))
                .varint(finalsMillis);
        history.write(out);
    }

    public static Fleet read(ByteReader in) {
        var fleet = new Fleet(
                in.varint(),
                in.signed(),
                SchemaFormat.read(in),
                in.list(() -> new Hub(in.text(), in.varint())),
                in.list(() -> FleetSite.read(in)),
                in.varint(),
                SettingHistory.read(in));
        for (SettingHistory.Entry entry : fleet.history.entries()) {
            if (entry.setting().equals(HUBS)
                    && !(entry.value().startsWith("[") && entry.value().endsWith("]"))) {
                throw new CorruptException("expected a list of hubs in a fleet's history, found " + entry.value());
            }
        }
        return fleet;
    }

    /** Reads the list of names that {@link #settings} wrote. */
    private static Stream<String> hubsIn(SettingHistory.Entry entry) {
        return entry.setting().equals(HUBS)
                ? Stream.of(
                        entry.value().substring(1, entry.value().length() - 1).split(", "))
                : Stream.empty();
    }

    /** A site that this version lacks is like one that never begins. */
    private FleetSite orAbsent(FleetSite site) {
        return site(site.name()).orElseGet(() -> site.withTimes(Long.MAX_VALUE, site.until()));
    }
}
