package skycube.hub.fleet;

import java.util.Optional;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.links.LinkComponents;

/** Decides whether the other hub may be removed, as this hub's topology asks. */
final class RemovalCheck {
    /** A site's new leader greets both hubs at once, and has reached the other well within this time. */
    private static final long GREETING_MILLIS = 4_000;

    private final LinkComponents links;
    private final AnswerComponents answers;
    private Optional<String> declaredLost = Optional.empty();
    private long firstAskedAt = Long.MAX_VALUE;

    RemovalCheck(LinkComponents links, AnswerComponents answers) {
        this.links = links;
        this.answers = answers;
    }

    void declareLost(String hub) {
        declaredLost = Optional.of(hub);
    }

    boolean hasBegun() {
        return firstAskedAt != Long.MAX_VALUE;
    }

    /** Why that hub must not be removed, if it must not. */
    Optional<String> objectionTo(String other, Now now) {
        if (links.membership().isOtherHubAlive(now)) {
            return Optional.of("the topology leaves out the hub " + other
                    + ", which is running. Put it back, or stop it first if it is to be removed");
        }
        return Optional.empty();
    }

    /** What the removal waits for. The wait ends by itself if this hub makes all that it lacks again from the sites. */
    Optional<String> whyWait(String other) {
        if (!answers.isCopyingFinals() || declaredLost.equals(Optional.of(other))) {
            return Optional.empty();
        }
        return Optional.of(
                ("the hub %s is not removed while it may have the only copy of some final answers. Put it back, and"
                                + " run both until those are copied. If its folder is lost for good, start this hub with `--lost %s`")
                        .formatted(other, other));
    }

    /** Whether a running hub would have shown by now. Call it in every turn from when a site has been heard. */
    boolean hasListened(boolean isPatient, Now now) {
        firstAskedAt = Math.min(firstAskedAt, now.elapsed());
        return now.since(firstAskedAt) >= GREETING_MILLIS && !isPatient;
    }
}
