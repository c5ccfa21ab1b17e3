package skycube.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import skycube.hub.model.BoardName;
import skycube.hub.model.LookupChangeResult;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.judge.Violation;
import skycube.lab.sim.world.SimulatedHub;

/**
 * Puts versions of a board, and deletes it, at either hub. In the end both hubs must have the same version: the last that was
 * acknowledged, or one that got no acknowledgement and so could still take effect.
 */
final class SimulatedBoardOwner {
    private static final BoardName BOARD = new BoardName("incident", "simulator");
    private static final String DELETED = "";
    private static final long CONFIRM_MILLIS = 8_000;

    private final Simulation simulation;
    private final SplittableRandom random;
    private final Set<String> unacknowledged = new TreeSet<>();
    private String acknowledged = DELETED;
    private int versions;

    SimulatedBoardOwner(Simulation simulation, long seed) {
        this.simulation = simulation;
        random = new SplittableRandom(seed ^ BOARD.name().hashCode());
        // Each change has ended before the next begins.
        simulation.world().timeline().every(CONFIRM_MILLIS + 4_000, this::change);
    }

    Optional<Violation> unfinished() {
        List<String> shown = simulation.world().hubs().stream()
                .map(SimulatedBoardOwner::versionAt)
                .distinct()
                .toList();
        return shown.size() == 1 && (acknowledged.equals(shown.getFirst()) || unacknowledged.containsAll(shown))
                ? Optional.empty()
                : Optional.of(Promise.BOARDS_ARE_KEPT.broken("the hubs have %s, and not [%s]", shown, acknowledged));
    }

    private static String versionAt(SimulatedHub hub) {
        return hub.serving()
                .map(it -> it.lookups()
                        .inForce(BOARD.upload())
                        .map(board -> new String(board.content(), UTF_8))
                        .orElse(DELETED))
                .orElse("no answer");
    }

    private void change() {
        SimulatedHub hub = simulation.world().hubs().get(random.nextInt(2));
        if (hub.serving().isEmpty()
                || simulation.world().timeline().now() > simulation.excuses().healedAt()) {
            return;
        }
        String version = random.nextInt(4) == 0 ? DELETED : "{\"version\": " + ++versions + "}";
        boolean isFirstInDoubt = unacknowledged.add(version);
        var reply = hub.serving()
                .orElseThrow()
                .putLookup(
                        BOARD.upload(),
                        version.getBytes(UTF_8),
                        BOARD.owner(),
                        CONFIRM_MILLIS,
                        hub.machine().now());
        long sentAt = simulation.world().timeline().now();
        simulation.whenDone(reply, result -> {
            // A hub that was paused may reply after the next change has begun.
            if (result instanceof LookupChangeResult.Stored
                    && simulation.world().timeline().now() - sentAt <= CONFIRM_MILLIS) {
                acknowledged = version;
                unacknowledged.removeIf(one -> isFirstInDoubt && one.equals(version));
            }
        });
    }
}
