package skycube.wire;

import java.util.AbstractList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skycube.cube.ByteWriter;
import skycube.cube.Digest;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.cube.SiteLocation;
import skycube.wire.vote.FinalWindowClaims;

/**
 * The one description of the cluster that decides what an answer is about. It travels in the {@link Catalog}, so both
 * hubs and every site's log have a copy. Each version comes from the one before it, by a vote of that one's sites.
 * A topology file only asks for a change. {@link FleetFormat} has its bytes.
 *
 * @param version 0 for a draft, which a hub reads from its file and uses only until it has heard the others
 * @param foundedAt when a hub made version 1
 * @param finalsMillis how long the hubs keep final answers
 * @param voting empty in a draft, and in a fleet of an earlier release until the sites have voted on it
 * @param format the newest that an operator has confirmed: see {@link FormatVersions#WRITTEN}
 */
public record Fleet(
        long version,
        long foundedAt,
        Schema schema,
        List<Hub> hubs,
        List<FleetSite> sites,
        long finalsMillis,
        SettingHistory history,
        Optional<Voting> voting,
        int format)
        implements Catalog.Entry {
    /** Retired sites count too, because the answers of their time name them. */
    public static final int MAX_SITES = 2_000;

    /** Of all sites together. None can be forgotten, because a question about the past goes by the regions of its time. */
    public static final int MAX_REGION_CHANGES = 256;

    /** The format of a fleet whose bytes name none. */
    static final int FIRST_FORMAT = 8;

    /** The last two keys only decide between hubs that each founded a new cluster at the same time. */
    private static final Comparator<Fleet> PRECEDENCE = Comparator.comparingLong(Fleet::version)
            .thenComparingLong(fleet -> -fleet.foundedAt)
            .thenComparingLong(Fleet::digest);

    /** @param joinedIn the version that added it, which shows whether it was removed and added again */
    public record Hub(String name, long joinedIn) {}

    /**
     * @param voters the names of the sites that record claims, and decide on the next version
     * @param claims all that may have been granted under earlier versions
     */
    public record Voting(List<String> voters, FinalWindowClaims claims) {
        public Voting {
            voters = voters.stream().sorted().toList();
        }
    }

    /** For a fleet on which no site has voted. */
    public Fleet(
            long version,
            long foundedAt,
            Schema schema,
            List<Hub> hubs,
            List<FleetSite> sites,
            long finalsMillis,
            SettingHistory history) {
        this(version, foundedAt, schema, hubs, sites, finalsMillis, history, Optional.empty(), FIRST_FORMAT);
    }

    public Fleet {
        hubs = hubs.stream().sorted(Comparator.comparing(Hub::name)).toList();
        sites = sites.stream().sorted(Comparator.comparing(FleetSite::name)).toList();
    }

    public static Fleet draft(ClusterLayout file, long finalsMillis) {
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

    /** Turns a draft into version 1. The sites that are in service at that time vote. A new cluster has no release to go back to. */
    public Fleet founded(long time) {
        List<String> voters = sites.stream()
                .filter(site -> site.isInServiceAt(time))
                .map(FleetSite::name)
                .toList();
        return new Fleet(1, time, schema, hubs, sites, finalsMillis, history)
                .withVoting(voters, FinalWindowClaims.NONE)
                .withFormat(FormatVersions.WRITTEN.newest());
    }

    /** Before the first vote, they are the sites that are neither written off nor due to retire. */
    public List<String> voters() {
        return voting.map(Voting::voters)
                .orElseGet(() -> sites.stream()
                        .filter(site -> site.writeOff().isEmpty() && site.until() == Long.MAX_VALUE)
                        .map(FleetSite::name)
                        .toList());
    }

    public FinalWindowClaims claims() {
        return voting.map(Voting::claims).orElse(FinalWindowClaims.NONE);
    }

    public Fleet withVoting(List<String> voters, FinalWindowClaims claims) {
        return new Fleet(
                version,
                foundedAt,
                schema,
                hubs,
                sites,
                finalsMillis,
                history,
                Optional.of(new Voting(voters, claims)),
                format);
    }

    /** Whether the two differ in nothing that an operator can ask for. */
    public boolean hasTermsOf(Fleet other) {
        return foundedAt == other.foundedAt
                && schema.equals(other.schema)
                && hubs.equals(other.hubs)
                && sites.equals(other.sites)
                && finalsMillis == other.finalsMillis
                && format == other.format;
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
                earlier.history.after(FleetSettings.of(earlier), FleetSettings.of(this)),
                voting,
                format);
    }

    public Fleet withHistory(SettingHistory next) {
        return new Fleet(version, foundedAt, schema, hubs, sites, finalsMillis, next, voting, format);
    }

    /** Each place that any site has had. */
    public Set<SiteLocation> places() {
        return sites.stream().flatMap(FleetSite::places).collect(Collectors.toUnmodifiableSet());
    }

    public int regionChanges() {
        return sites.stream().mapToInt(site -> site.regionChanges().size()).sum();
    }

    public Fleet withSchema(Schema next) {
        return new Fleet(version, foundedAt, next, hubs, sites, finalsMillis, history, voting, format);
    }

    public Fleet withHubs(List<Hub> next) {
        return new Fleet(version, foundedAt, schema, next, sites, finalsMillis, history, voting, format);
    }

    public Fleet withFinalsMillis(long next) {
        return new Fleet(version, foundedAt, schema, hubs, sites, next, history, voting, format);
    }

    /** A format is never lowered, since nodes may have used it. */
    public Fleet withFormat(int confirmed) {
        return new Fleet(
                version, foundedAt, schema, hubs, sites, finalsMillis, history, voting, Math.max(format, confirmed));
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
                history,
                voting,
                format);
    }

    public Optional<FleetSite> site(String name) {
        int found = Collections.binarySearch(siteNames(), name);
        return found < 0 ? Optional.empty() : Optional.of(sites.get(found));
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
                && history.entries().stream().flatMap(FleetSettings::hubsIn).anyMatch(name::equals);
    }

    /** The names of the earlier version's sites that begin later in this one. */
    public Set<String> sitesPostponedFrom(Fleet earlier) {
        return sites.stream()
                .filter(site -> site.since() > earlier.orAbsent(site).since())
                .map(FleetSite::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The sites of the earlier version that retire sooner in this one, and that it does not write off. */
    public List<String> sitesRetiringSoonerThanIn(Fleet earlier) {
        return sites.stream()
                .filter(site -> site.until() < earlier.orAbsent(site).until()
                        && site.writeOff().isEmpty())
                .map(FleetSite::name)
                .toList();
    }

    /** Whether this version adds a site, or moves a {@code since} or an {@code until}. */
    public boolean changesTimesOf(Fleet earlier) {
        return sites.stream()
                .anyMatch(site -> earlier.orAbsent(site).since() != site.since()
                        || earlier.orAbsent(site).until() != site.until());
    }

    /** Says why a site node whose topology gives that schema must not run, if it must not. */
    public Optional<String> conflictWith(Schema siteSchema) {
        if (SchemaGrowth.fits(siteSchema, schema)) {
            return Optional.empty();
        }
        return Optional.of(("the topology's schema is %s, but the cluster's is %s. Stored totals and answers rest on"
                        + " that, so put the topology right. To add columns, use `skycube apply schema`")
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

    public long digest() {
        var out = new ByteWriter();
        write(out);
        return Digest.of(out.toArray());
    }

    @Override
    public void write(ByteWriter out) {
        FleetFormat.write(this, out);
    }

    /** A view of {@link #sites}, which are sorted by name. */
    private List<String> siteNames() {
        return new AbstractList<>() {
            @Override
            public String get(int index) {
                return sites.get(index).name();
            }

            @Override
            public int size() {
                return sites.size();
            }
        };
    }

    /** A site that this version lacks is like one that never begins. */
    private FleetSite orAbsent(FleetSite site) {
        return site(site.name()).orElseGet(() -> site.withTimes(Long.MAX_VALUE, site.until()));
    }
}
