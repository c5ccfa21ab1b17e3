package skycube.hub.answers.windows;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;
import skycube.hub.model.SiteNumbers;
import skycube.sql.Plan;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * The sites of one version of the fleet that a WHERE clause does not rule out. Most plans have the same ones, and share
 * this object.
 */
public final class SiteSelection {
    /** Windows that are in step have equal coverage, so only a few are in use at a time. */
    private static final int COVERAGES = 64;

    private static final int ENTRIES_PER_SITE = 32;

    /** Makes the selections of the newest fleet. Only the hub's thread uses it. */
    static final class Pool {
        private static final int MOST_KEPT = 1_024;

        private final SiteNumbers numbers;
        private final Map<BitSet, SiteSelection> byNumbers = new HashMap<>();
        private @Nullable Fleet fleet;

        Pool(SiteNumbers numbers) {
            this.numbers = numbers;
        }

        SiteNumbers numbers() {
            return numbers;
        }

        /** The sites that the plan does not rule out of all windows. */
        SiteSelection of(Plan plan, Fleet newest) {
            if (newest != fleet || byNumbers.size() > MOST_KEPT) {
                byNumbers.clear();
                fleet = newest;
            }
            List<FleetSite> sites = newest.sites().stream()
                    .filter(site -> plan.covers(site.firstLocation())
                            || site.regionChanges().stream()
                                    .anyMatch(change -> plan.covers(site.placeAt(change.from()))))
                    .toList();
            return byNumbers.computeIfAbsent(
                    numbers.setOf(sites.stream().map(FleetSite::name)), set -> new SiteSelection(sites, set));
        }
    }

    private final List<FleetSite> sites;
    private final BitSet numbers;
    private final Map<String, FleetSite> byName;
    private final Map<String, FleetSite> withLosses;
    private final List<FleetSite> changed;
    private final boolean hasRegionChanges;
    private final AtomicReferenceArray<List<Answer.Coverage>> coverages = new AtomicReferenceArray<>(COVERAGES);

    private final Answer.@Nullable Coverage[] entries;

    private SiteSelection(List<FleetSite> sites, BitSet numbers) {
        entries = new Answer.Coverage[ENTRIES_PER_SITE * sites.size() + 1];
        this.sites = sites;
        this.numbers = numbers;
        byName = byName(sites.stream());
        withLosses = byName(sites.stream().filter(site -> !site.losses().isEmpty()));
        changed = sites.stream()
                .filter(site -> site.writeOff().isPresent() || !site.losses().isEmpty())
                .toList();
        hasRegionChanges = sites.stream().anyMatch(site -> !site.regionChanges().isEmpty());
    }

    /** In the order of their names. */
    List<FleetSite> sites() {
        return sites;
    }

    /** The caller must not change it. */
    BitSet numbers() {
        return numbers;
    }

    @Nullable
    FleetSite find(String name) {
        return byName.get(name);
    }

    /** Null unless that site has ever lost data. */
    @Nullable
    FleetSite findWithLosses(String name) {
        return withLosses.get(name);
    }

    /** Those that are written off, or have lost data. */
    List<FleetSite> changed() {
        return changed;
    }

    boolean hasRegionChanges() {
        return hasRegionChanges;
    }

    /** An equal list that other answers already have, or else that one. Readers then render it once. Any thread may call it. */
    public List<Answer.Coverage> share(List<Answer.Coverage> coverage) {
        long positions = 0;
        for (Answer.Coverage site : coverage) {
            positions = 31 * positions + site.through() + 7L * site.degradedBy().size();
        }
        return coverages.updateAndGet(
                Math.floorMod(HashCommon.mix(positions), COVERAGES),
                known -> coverage.equals(known)
                        ? known
                        : coverage.stream().map(this::share).toList());
    }

    /** Lists that differ in a few sites still share the others' entries. A race only costs a copy. */
    private Answer.Coverage share(Answer.Coverage entry) {
        long hash = (entry.site().hashCode() * 1_000_003L + entry.through()) * 4
                + entry.degradedBy().size();
        int slot = Math.floorMod(HashCommon.mix(hash), entries.length);
        if (entries[slot] instanceof Answer.Coverage known && known.equals(entry)) {
            return known;
        }
        entries[slot] = entry;
        return entry;
    }

    private static Map<String, FleetSite> byName(Stream<FleetSite> sites) {
        return sites.collect(Collectors.toMap(FleetSite::name, site -> site));
    }
}
