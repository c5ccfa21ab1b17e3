package skycube.lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.World;

/** A client that follows one window at a time, changes hub after every answer, and passes {@code after}. */
final class HubSwitchingReader {
    private static final long AFTER_MILLIS = 15_000;
    private final AcknowledgedQuery watched;

    private final World world;
    private final SplittableRandom random;
    private @Nullable Span window;
    private @Nullable FullyReadAnswer seen;
    private int hub;
    /** When it first asked this hub. */
    private long askingSince;

    private int requests;

    HubSwitchingReader(AcknowledgedQuery watched) {
        this.watched = watched;
        this.world = watched.simulation().world();
        this.random = world.random();
    }

    void act() {
        if (window == null || watched.isForgotten(window, hub) || (seen == null && random.nextInt(10) == 0)) {
            List<Span> windows = watched.windows().toList();
            window = windows.isEmpty()
                    ? null
                    : windows.get(windows.size() - 1 - random.nextInt(Math.min(3, windows.size())));
            moveOn(null);
        }
        if (window instanceof Span asked) {
            requireAnswerInTime(asked);
            world.hubs().get(hub).serving().ifPresent(serving -> ask(serving, asked));
        }
    }

    /** It asks nothing in this second, so no answer is overdue for that time. */
    void rest() {
        askingSince = watched.now();
    }

    private void ask(Hub serving, Span asked) {
        int request = requests;
        String after = seen == null ? null : world.seams().after(seen.answer().revision());
        var reply = serving.answer(
                watched.definition().name(),
                asked.start(),
                after,
                world.hubs().get(hub).machine().now());
        watched.simulation().whenDone(reply, lookup -> {
            if (request == requests && lookup instanceof AnswerReply.Found(Answer answer)) {
                boolean wasFinal = seen != null && seen.answer().isFinal();
                moveOn(watched.check(answer, hub, seen));
                window = wasFinal || random.nextInt(15) == 0 ? null : asked;
            }
        });
    }

    private void moveOn(@Nullable FullyReadAnswer revision) {
        seen = revision;
        hub = 1 - hub;
        askingSince = watched.now();
        requests++;
    }

    /**
     * It asks once a second, starting a second from {@link #askingSince}, and this runs a second after it last asked.
     */
    private void requireAnswerInTime(Span asked) {
        long now = watched.now();
        long since = now - AFTER_MILLIS - 2_000;
        DeadlineExemptions excuses = watched.simulation().excuses();
        boolean overdue = seen != null
                && askingSince < since
                && excuses.hasRoom(since, now)
                && !watched.awaitsRegions(hub, since, now)
                && IntStream.range(0, world.sites().size())
                        .filter(site -> watched.simulation()
                                .judge()
                                .isMember(world.sites().get(site).layout().name()))
                        .anyMatch(site -> excuses.mustReach(site, hub, since, now))
                && watched.sites().allMatch(site -> excuses.mustReach(site, hub, since, now));
        if (overdue && watched.simulation().judge().mayBeOfOtherHistory(requireNonNull(seen))) {
            moveOn(null); // Every answer may regress from it, so the hub is right to give none.
            return;
        }
        Promise.AFTER_IS_ANSWERED.require(
                !overdue, "%s has nothing after %s", watched.describe(asked, hub), AnswerDeadlineCheck.summary(seen));
    }
}
