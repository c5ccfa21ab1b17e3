package skycube.hub;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.fleet.ActiveFleet;
import skycube.hub.fleet.FleetManager;
import skycube.hub.fleet.FleetVoting;
import skycube.hub.links.LinkComponents;
import skycube.hub.model.HubDependencies;
import skycube.wire.FreshnessBudget;

/**
 * Says whether a hub may serve: not before it has caught up after a start, nor while it stands still or catches up after a
 * pause. A long turn in which the hub's thread computes is no pause: the hub answers nothing meanwhile, but keeps its links and all
 * its work. Only the hub's thread changes it, unless a method says otherwise.
 */
final class Readiness {

    /** The two clocks are not read at quite the same moment. */
    private static final long CLOCK_JITTER_MILLIS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

    private final HubDependencies parts;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final ActiveFleet active;
    private final FleetVoting voting;
    private final FleetManager fleetManager;
    private final CatchUpTracker catchUp;

    private volatile Optional<String> waitingFor = Optional.of("starting");
    private boolean hasServed;
    private boolean isMarkedCurrent;
    /** When the hub's thread last came here. */
    private volatile Now ranAt;

    /** Up to this time it has since been seen to compute, without a pause. */
    private volatile Now busyAt;

    private volatile boolean isCatchingUpAfterPause;
    private volatile boolean isBehindOnSlowDisk;
    private volatile boolean isPeerUp;

    Readiness(
            HubDependencies parts,
            LinkComponents links,
            AnswerComponents answers,
            ActiveFleet active,
            FleetVoting voting,
            FleetManager fleetManager,
            Now start) {
        this.parts = parts;
        this.links = links;
        this.answers = answers;
        this.active = active;
        this.voting = voting;
        this.fleetManager = fleetManager;
        ranAt = start;
        busyAt = start;
        catchUp = new CatchUpTracker(
                links,
                fleetManager,
                voting,
                parts.signer(),
                parts.store().isKnownCurrent() && !active.get().isDraft(),
                start);
    }

    /** @param gapMillis the time since the hub's last turn */
    void onTurnBegun(long gapMillis, Now now) {
        noticePause(now);
        catchUp.onTurn(gapMillis, now);
    }

    /** Notes for other threads what only the hub's thread can read. */
    void onTurnEnded(Now now) {
        isPeerUp = links.peer().isUp();
        isBehindOnSlowDisk = parts.store().isSlow()
                && links.sites().active().stream().anyMatch(receiver -> receiver.isLateAtHub(now));
    }

    /** Whether the hub has only just started, so that nodes which are silent may yet speak. */
    boolean isPatient(Now now) {
        return catchUp.isPatient(now);
    }

    /** Whether the hub has caught up once since it started. */
    boolean hasServed() {
        return hasServed;
    }

    /** Lets the hub serve if it has heard enough. */
    void review(Now now) {
        boolean wasWaiting = waitingFor.isPresent();
        waitingFor = active.whyNotMember()
                .or(catchUp::whyCatalogIsUnproved)
                .or(() -> waitingFor.flatMap(_ -> catchUp.waitingFor(now)));
        if (wasWaiting && waitingFor.isEmpty()) {
            isCatchingUpAfterPause = false;
            links.onCaughtUp(now);
            answers.onCaughtUp(now);
            if (!hasServed) {
                fleetManager.logWarnings(now);
            }
            hasServed = true;
        }

        if (!isMarkedCurrent && hasServed && voting.knowsRegions()) {
            isMarkedCurrent = true;
            parts.store().markCurrent();
        }
    }

    /**
     * A hub that has not run for a while knows as little as one that has just started. Returns whether that is so. Call it
     * before {@link #waitingFor}, since a request can come before the first poll after a pause.
     */
    boolean noticePause(Now time) {
        Now aliveAt = aliveAt();
        boolean wasPaused = hasServed && isLongAfter(aliveAt, time);
        if (wasPaused) {
            LOG.warn(
                    "This hub has not run for {} ms, and catches up before it answers again",
                    millisBetween(aliveAt, time));
            links.onResumed(time);
            if (millisBetween(aliveAt, time) - time.since(aliveAt.elapsed()) > CLOCK_JITTER_MILLIS) {
                links.onElapsedTimeLost(time);
            }
            answers.onResumed();
            if (waitingFor.isEmpty()) {
                isCatchingUpAfterPause = true;
                catchUp.onResumed(time);
                waitingFor = Optional.of("news of what it missed while it was paused");
            }
        }
        ranAt = time;
        return wasPaused;
    }

    /** Whether the hub's thread has stood still for so long that its answers may be stale. Any thread may ask. */
    boolean isStalled(Now time) {
        return isLongAfter(ranAt, time);
    }

    /** Another thread has seen that the hub's is computing. That does not make up for a pause which came before. */
    void onStillBusy(Now time) {
        Now aliveAt = aliveAt();
        boolean hasLostTime = millisBetween(aliveAt, time) - time.since(aliveAt.elapsed()) > CLOCK_JITTER_MILLIS;
        if (!isLongAfter(aliveAt, time) && !hasLostTime) {
            busyAt = time;
        }
    }

    private Now aliveAt() {
        Now busy = busyAt;
        Now ran = ranAt;
        return busy.elapsed() > ran.elapsed() ? busy : ran;
    }

    private static boolean isLongAfter(Now last, Now time) {
        return millisBetween(last, time) > FreshnessBudget.HUB_PAUSE_MILLIS;
    }

    /** Elapsed time stands still while a machine is suspended. A clock that is set forward looks the same, and costs a catch-up. */
    private static long millisBetween(Now last, Now time) {
        return Math.max(time.since(last.elapsed()), time.wall() - last.wall());
    }

    /** Whether the hub is stalled, or has yet to catch up after a stall. That is usually brief. Any thread may ask. */
    boolean isInterrupted(Now time) {
        return isStalled(time) || isCatchingUpAfterPause;
    }

    /** Why the hub does not serve, if it does not. Any thread may ask. */
    Optional<String> waitingFor() {
        return waitingFor;
    }

    /**
     * Why the hub takes no deletion of a query, if it does not. It need not have caught up for one, since a deletion first reads the catalog
     * of a quorum. So the queries that keep a hub from catching up can be taken back.
     */
    Optional<String> deletionsWaitFor() {
        boolean knowsQuorum = !active.get().isDraft()
                && active.whyNotMember().or(catchUp::whyCatalogIsUnproved).isEmpty();
        return waitingFor.filter(_ -> !knowsQuorum);
    }

    /**
     * What the hub waits for before it is healthy. That is later than {@link #waitingFor()} ends, since it takes requests while
     * it still keeps back some open answers. Any thread may ask, once it has seen that the hub is not {@link #isStalled stalled}.
     */
    Optional<String> healthWaitsFor() {
        return waitingFor
                .or(() -> Optional.of("the sites' reports of its open windows, and the other hub's newest finals")
                        .filter(_ -> answers.isAwaitingNews()))
                .or(() -> Optional.of("copies of the other hub's final answers, which its own disk may lack")
                        .filter(_ -> isPeerUp && answers.isRefillingFinals()))
                .or(() -> Optional.of("its disk, which is too slow to keep up with the sites")
                        .filter(_ -> isBehindOnSlowDisk));
    }
}
