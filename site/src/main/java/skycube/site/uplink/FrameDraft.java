package skycube.site.uplink;

import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** A frame to which reports are still being added. */
final class FrameDraft {
    /** Coding and applying take time by the cell, however few bytes it needs, and both ends' loops must stay brisk. */
    static final int MAX_CELLS = 100_000;

    /** A name that has crossed before costs the link next to nothing, but a hub decodes it and copies it for each window. */
    private static final long MAX_KEY_BYTES = 16 << 20;

    private final FrameCodec.Encoder encoder;
    private final WorkTimer timer;
    private final long number;
    private final long maxBytes;
    private final long riskedBytes;
    private long bytes;
    private long cells;
    private long keyBytes;
    private boolean empty = true;
    private boolean isOutOfTime;

    FrameDraft(FrameCodec.Encoder encoder, WorkTimer timer, long number, long maxBytes, long bytesPerSecond) {
        riskedBytes = bytesPerSecond * 3 / 2;
        this.encoder = encoder;
        this.timer = timer;
        this.number = number;
        this.maxBytes = maxBytes;
    }

    long number() {
        return number;
    }

    WorkTimer timer() {
        return timer;
    }

    /** What the link can bear of a report that costs far more than was thought. */
    long riskedBytes() {
        return riskedBytes;
    }

    boolean isEmpty() {
        return empty;
    }

    /** In bytes; 0 once it is full. */
    long room() {
        return isOutOfTime || cells >= MAX_CELLS || keyBytes >= MAX_KEY_BYTES ? 0 : Math.max(0, maxBytes - bytes);
    }

    /** Returns about how many bytes the report took. */
    int add(Report report) {
        long millisBefore = timer.frameMillis();
        int size = encoder.add(report);
        timer.onCoded(SizeEstimator.cellsIn(report.blocks()), timer.frameMillis() - millisBefore);
        isOutOfTime = !timer.hasFrameTime();
        bytes += size;
        cells += report.blocks().stream()
                .mapToLong(block -> block.totals().size())
                .sum();
        keyBytes += report.blocks().stream()
                .mapToLong(block ->
                        block.windows().size() * block.totals().groups().keys().keyBytes())
                .sum();
        empty = false;
        return size;
    }
}
