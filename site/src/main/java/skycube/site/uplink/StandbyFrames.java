package skycube.site.uplink;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.SpillFiles;
import skycube.cube.ViewDemand;
import skycube.site.RecordsBehindException;
import skycube.site.SiteSchema;
import skycube.wire.LogHistory;

/**
 * Readies a chain before the node may send it. A follower that has lost its leader loads all open windows during the election and
 * the handshakes. If it wins, its first frames are ready. If another node wins, it drops them.
 *
 * <p>A follower can also <em>rehearse</em>: it does the same while it has a leader, and builds the frames and drops them. A JVM that
 * has never run that code takes several times as long for it.
 */
final class StandbyFrames {
    /** After so long, a hub or a quorum is away, and the windows are not worth their memory. */
    private static final long LONGEST_MILLIS = 10_000;

    /** The time for loading, for the first reports and for a refresh. */
    private static final long REHEARSAL_MILLIS = 6_000;

    /** A turn visits every view, and the handshakes with the hubs need the same thread. So as long a rest follows it, and this much more. */
    private static final long REST_MILLIS = 50;

    /** @param losses the log's identity and the epochs that may follow a loss. Committed records stay while these do */
    private record Standby(DryRunFrameScheduler frames, boolean isRehearsal, LogHistory losses, long beganAt) {}

    private final Uplink.Parts parts;
    private final SiteSchema schema;
    private @Nullable Standby standby;
    private List<ViewDemand> demanded = List.of();
    private boolean wasFollowing;
    private long restsUntil = Now.LONG_AGO;

    StandbyFrames(Uplink.Parts parts, SiteSchema schema) {
        this.parts = parts;
        this.schema = schema;
    }

    /** Call it only while no chain is running. */
    void poll(boolean mayRehearse, Now now) {
        boolean isFollowing = parts.cube().isFollowing();
        if (standby != null && isOver(standby, isFollowing, mayRehearse, now)) {
            drop();
        }
        if (standby == null && (isFollowing ? mayRehearse : wasFollowing)) {
            LogHistory losses = losses();
            parts.cube().keepAwake(isFollowing);
            standby = new Standby(
                    new DryRunFrameScheduler(new FrameScheduler(parts, schema, now)),
                    isFollowing,
                    losses,
                    now.elapsed());
            demanded = List.of();
        }
        wasFollowing = isFollowing;
        if (standby != null && now.elapsed() >= restsUntil) {
            long began = parts.clock().getAsLong();
            takeTurn(standby, now);
            restsUntil = now.elapsed() + 2 * (parts.clock().getAsLong() - began) + REST_MILLIS;
        }
    }

    /** Hands over what has been readied, if anything, for a chain that begins now. */
    Optional<FrameScheduler> take() {
        wasFollowing = false;
        if (standby == null || standby.isRehearsal || !standby.losses.equals(losses())) {
            drop();
            return Optional.empty();
        }
        FrameScheduler readied = standby.frames.scheduler();
        standby = null;
        readied.reportNothingBefore(parts.cube().logPosition());
        return Optional.of(readied);
    }

    private static boolean isOver(Standby present, boolean isFollowing, boolean mayRehearse, Now now) {
        return present.isRehearsal
                ? !isFollowing || !mayRehearse || now.since(present.beganAt) >= REHEARSAL_MILLIS
                : isFollowing || now.since(present.beganAt) >= LONGEST_MILLIS;
    }

    private void takeTurn(Standby present, Now now) {
        FrameScheduler scheduler = present.frames.scheduler();
        List<ViewDemand> demands = parts.demands().get();
        try {
            if (demands != demanded) {
                demanded = demands;
                scheduler.demand(ChainSender.byView(demands), now);
            }
            if (scheduler.loadAhead(now) && present.isRehearsal) {
                var _ = present.frames.buildFrame(now);
            } else {
                scheduler.poll(_ -> {}, now);
            }
        } catch (SpillFiles.NoRoomException | RecordsBehindException _) {
            drop(); // A chain can do without it.
        }
    }

    private void drop() {
        if (standby != null) {
            standby.frames.scheduler().close();
            parts.cube().keepAwake(false);
            standby = null;
        }
    }

    private LogHistory losses() {
        return parts.history().get().abridged(0);
    }
}
