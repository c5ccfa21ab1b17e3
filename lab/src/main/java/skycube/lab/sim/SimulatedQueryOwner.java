package skycube.lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedLog;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.VirtualTimeScheduler;
import skycube.lab.sim.world.World;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;
import skycube.wire.vote.Quorum;

/** Puts one query, trying either hub until it is acknowledged, has it read at both, and perhaps deletes it. */
final class SimulatedQueryOwner {
    private static final long RETRY_MILLIS = 1_000;
    private static final long PATIENCE_MILLIS = 20_000;

    private enum Stage {
        PUTTING,
        STANDING,
        DELETING,
        DELETED,
        /**
         * Nothing is promised of it. Its last change {@linkplain #mayLoseEverySitesCopy may be lost at the sites}, and so it is. Besides,
         * two disks were lost while no site had that change, or all hubs that had it have lost their disks without meeting in between.
         */
        FORFEIT
    }

    private final Simulation simulation;
    private final World world;
    private final SplittableRandom random;
    private final String name;
    private final StandingQuery query;
    private final List<CheckingAnswerReader> readers = new ArrayList<>();
    private @Nullable QueryDefinition definition;
    private @Nullable AcknowledgedQuery watched;
    private @Nullable HubSwitchingReader roamer;
    private Stage stage = Stage.PUTTING;
    private long nextTryAt;
    private int tries;
    private int copiesLost;

    /** The logs that had the last change when it was acknowledged, and whether those were a majority of three sites or more. */
    private List<SimulatedLog> acknowledgingLogs = List.of();

    private boolean wasAcknowledgedByMajority;

    /** For each hub that was seen to have the query, how many disks it had lost when it last had it, or met a hub that had. */
    private final Map<SimulatedHub, Integer> holders = new HashMap<>();

    SimulatedQueryOwner(Simulation simulation, String name, StandingQuery query) {
        this.simulation = simulation;
        this.world = simulation.world();
        this.random = world.random();
        this.name = name;
        this.query = query;
        this.nextTryAt = query.putAt();
        world.timeline().after(random.nextInt(1_000), () -> world.timeline().every(1_000, this::act));
    }

    /** What is still owed, if anything. */
    Optional<Violation> unfinished() {
        if (stage == Stage.FORFEIT) {
            return Optional.empty();
        }
        for (SimulatedHub hub : world.hubs()) {
            boolean settled = hub.serving()
                    .filter(it -> stage == (isKnownAt(it) ? Stage.STANDING : Stage.DELETED))
                    .isPresent();
            if (!settled) {
                return Optional.of(Promise.QUERIES_ARE_KEPT.broken("%s is %s, but not at %s", name, stage, hub.name()));
            }
        }
        return readers.stream().flatMap(reader -> reader.unfinished().stream()).findFirst();
    }

    /** The query, from when it is acknowledged until it is deleted. */
    Optional<AcknowledgedQuery> watched() {
        return Optional.ofNullable(watched);
    }

    /** The windows that some hub has not shown final. */
    Stream<Span> openWindows() {
        return readers.stream().flatMap(CheckingAnswerReader::openWindows);
    }

    void onDiskLost() {
        if (definition != null
                && mayLoseEverySitesCopy()
                && sitesWith(lastChange()).isEmpty()
                && ++copiesLost > 1) {
            enter(Stage.FORFEIT);
        }
    }

    /** A catalog that has any tombstone of a definition also has a later one. */
    private QueryDefinition lastChange() {
        return stage == Stage.STANDING
                ? requireNonNull(definition)
                : requireNonNull(definition).tombstone(name, QueryDefinition.NEVER - 1);
    }

    private boolean isKnownAt(Hub hub) {
        return definition != null
                && hub.queries().stream()
                        .anyMatch(known -> known.definition().id()
                                == requireNonNull(definition).id());
    }

    private void act() {
        long now = world.timeline().now();
        if (stage == Stage.STANDING && now >= query.deleteAt().orElse(Long.MAX_VALUE)) {
            enter(Stage.DELETING);
        }
        SimulatedHub hub = world.hubs().get(random.nextInt(2));
        if (now >= nextTryAt && (stage == Stage.PUTTING || stage == Stage.DELETING)) {
            hub.serving().ifPresent(serving -> tryAt(serving, hub.machine().now()));
        }
        noteHolders();
        if (hasLostEveryCopy()) {
            enter(Stage.FORFEIT);
        }
        requireLastChangeKept();
        requireCopyAtASite();
        readers.forEach(CheckingAnswerReader::act);
        if (roamer != null && readers.stream().allMatch(CheckingAnswerReader::isPresent)) {
            roamer.act();
        } else if (roamer != null) {
            roamer.rest();
        }
    }

    private void noteHolders() {
        world.hubs().stream()
                .filter(hub -> hub.serving().filter(this::isKnownAt).isPresent() || isOnDiskOf(hub))
                .forEach(hub -> holders.put(hub, hub.disksLost()));
        boolean areMeeting = world.hubs().stream().allMatch(hub -> hub.serving().isPresent() && hub.hearsOtherHub());
        if (areMeeting && !haveHoldersLostDisks()) {
            // Both hubs must have the query now, so an earlier loss excuses nothing any more.
            world.hubs().forEach(hub -> holders.put(hub, hub.disksLost()));
        }
    }

    /** A hub that has gone back to a copy with the query has not lost it. */
    private boolean isOnDiskOf(SimulatedHub hub) {
        return definition != null
                && hub.disk()
                                .get(StoreTable.DEFINITIONS
                                        .key()
                                        .fixed(definition.id())
                                        .toArray())
                        != null;
    }

    private boolean haveHoldersLostDisks() {
        return holders.entrySet().stream().allMatch(held -> held.getKey().disksLost() > held.getValue());
    }

    /** A query that only one site had is not promised to outlast that site and both hubs. A deletion is not excused in this way. */
    private boolean hasLostEveryCopy() {
        return stage == Stage.STANDING
                && mayLoseEverySitesCopy()
                && !holders.isEmpty()
                && haveHoldersLostDisks()
                && world.hubs().stream().allMatch(hub -> hub.serving().isPresent())
                && isOnlyAtWrittenOffSites(lastChange());
    }

    /** Later checks would fail too, but would not say why. */
    private void requireLastChangeKept() {
        boolean isUndoneAtHubs = (stage == Stage.STANDING || stage == Stage.DELETED)
                && world.hubs().stream()
                        .allMatch(hub -> hub.serving()
                                .filter(it -> isKnownAt(it) == (stage == Stage.DELETED))
                                .isPresent());
        Promise.QUERIES_ARE_KEPT.require(
                !isUndoneAtHubs || simulation.judge().hasNoSiteLeft() || !isOnlyAtWrittenOffSites(lastChange()),
                "%s is %s only at sites that are written off",
                name,
                stage);
    }

    /** Whatever becomes of the hubs, and whichever sites are written off, a site that stays has each acknowledged change. */
    private void requireCopyAtASite() {
        if (definition != null && stage != Stage.FORFEIT && !mayLoseEverySitesCopy()) {
            QueryDefinition change = stage == Stage.DELETED ? lastChange() : definition;
            Promise.QUERIES_ARE_KEPT.require(
                    !sitesWith(change).stream().allMatch(this::isWrittenOff),
                    "%s is %s, but at no site that is not written off",
                    name,
                    stage);
        }
    }

    /** Whether the fleet had too few sites for a majority, has none left, or a site that had the change has gone back to an old log. */
    private boolean mayLoseEverySitesCopy() {
        return !wasAcknowledgedByMajority
                || simulation.judge().hasNoSiteLeft()
                || !world.sites().stream().map(SimulatedSite::log).toList().containsAll(acknowledgingLogs);
    }

    private void requireQuorum(Fleet fleet) {
        List<SimulatedSite> having = sitesWith(lastChange());
        int voters = fleet.voters().size();
        long votersHaving = having.stream()
                .filter(site -> fleet.voters().contains(site.layout().name()))
                .count();
        acknowledgingLogs = having.stream().map(SimulatedSite::log).toList();
        wasAcknowledgedByMajority = voters >= 3;
        Promise.QUERIES_ARE_KEPT.require(
                votersHaving >= (voters == 0 ? 0 : Quorum.forClaims(voters)),
                "%s is %s, although only %d of %d sites have that change",
                name,
                stage,
                votersHaving,
                voters);
    }

    private boolean isOnlyAtWrittenOffSites(QueryDefinition change) {
        return !sitesWith(change).isEmpty() && sitesWith(change).stream().allMatch(this::isWrittenOff);
    }

    private List<SimulatedSite> sitesWith(QueryDefinition change) {
        return world.sites().stream().filter(site -> site.catalog().has(change)).toList();
    }

    private boolean isWrittenOff(SimulatedSite site) {
        return simulation.judge().isWrittenOff(site.layout().name());
    }

    /** Each try to put has a name of its own, since two hubs that cannot talk may each take one and later rename it. */
    private void tryAt(Hub hub, Now now) {
        int attempt = ++tries;
        nextTryAt = world.timeline().now() + PATIENCE_MILLIS;
        CompletableFuture<?> reply = definition == null
                ? hub.register(query.request(attempt == 1 ? name : name + "_" + attempt), now)
                : hub.delete(definition.name(), OptionalLong.empty(), now);
        simulation.whenDone(reply, result -> {
            if (attempt == tries && stage != Stage.FORFEIT) {
                onReply(result, hub.fleet());
            }
        });
    }

    private void onReply(Object reply, Fleet fleet) {
        nextTryAt = world.timeline().now() + RETRY_MILLIS;
        if (reply instanceof RegistrationResult.Registered registered) {
            enter(Stage.STANDING);
            definition = registered.query().definition();
            requireQuorum(fleet);
            noteHolders();
            requirePrompt(definition);
            var standing = new AcknowledgedQuery(
                    simulation,
                    query,
                    definition,
                    new Oracle(query.question(), simulation.histories(), simulation.judge()),
                    SimulatedCustomer.of(simulation, query.question(), definition, fleet),
                    world.timeline().now());
            IntStream.range(0, 2).forEach(hub -> readers.add(new CheckingAnswerReader(standing, hub)));
            roamer = new HubSwitchingReader(standing);
            watched = standing;
        } else if (reply == DeletionResult.UNKNOWN && sitesWith(lastChange()).isEmpty()) {
            Promise.QUERIES_ARE_KEPT.require(mayLoseEverySitesCopy(), "a DELETE finds no query named %s", name);
            if (simulation.judge().hasNoSiteLeft() || isOnlyAtWrittenOffSites(requireNonNull(definition))) {
                enter(Stage.DELETED); // It was lost with all its copies.
            }
        } else if (reply == DeletionResult.DELETED || reply == DeletionResult.UNKNOWN) {
            // The name is unknown if an earlier try took effect without being confirmed.
            enter(Stage.DELETED);
            requireQuorum(fleet);
        }
    }

    /** At the latest, the first window is the next to begin. A wrong clock may cost time. */
    private void requirePrompt(QueryDefinition registered) {
        long now = world.timeline().now();
        boolean prompt = registered.windows().first() <= now + query.slideMillis();
        Promise.QUERIES_ARE_KEPT.require(
                prompt || !simulation.excuses().isCalm(VirtualTimeScheduler.EPOCH, now),
                "%s begins only at %s",
                name,
                VirtualTimeScheduler.format(registered.windows().first()));
    }

    private void enter(Stage next) {
        stage = next;
        copiesLost = 0;
        readers.forEach(CheckingAnswerReader::stop);
        readers.clear();
        roamer = null;
        watched = null;
    }
}
