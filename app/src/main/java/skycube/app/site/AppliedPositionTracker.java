package skycube.app.site;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skycube.cube.PositionedBatch;
import skycube.site.SilentProducers;
import skycube.site.SiteLog;

/** Passes the log's entries on to the cube, and then notes how far it has got. Any thread may ask. */
final class AppliedPositionTracker implements SiteLog.Listener {
    record Mark(long position, long sealedBefore) {}

    private final SiteLog.Listener cube;
    private volatile @Nullable Mark mark;
    private volatile boolean awaitsFirstBatch = true;

    AppliedPositionTracker(SiteLog.Listener cube) {
        this.cube = cube;
    }

    /** Empty until the node has caught up for the first time. */
    Optional<Mark> mark() {
        return Optional.ofNullable(mark);
    }

    /** Whether the site has saved no records since this node caught up. */
    boolean awaitsFirstBatch() {
        return awaitsFirstBatch;
    }

    @Override
    public void onReset(long position, long sealedBefore) {
        cube.onReset(position, sealedBefore);
        mark = new Mark(position, sealedBefore);
    }

    @Override
    public void discardFrom(long sealedBefore) {
        cube.discardFrom(sealedBefore);
    }

    @Override
    public void onBatch(PositionedBatch batch) {
        awaitsFirstBatch = false;
        cube.onBatch(batch);
        mark = new Mark(batch.position(), batch.sealedBefore());
    }

    @Override
    public void onSeal(long position, long sealedBefore) {
        cube.onSeal(position, sealedBefore);
        mark = new Mark(position, sealedBefore);
    }

    @Override
    public void onSilence(SilentProducers silence) {
        cube.onSilence(silence);
    }

    @Override
    public long backlogMillis() {
        return cube.backlogMillis();
    }
}
