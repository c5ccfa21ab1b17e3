package skycube.hub.ledger;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.FrameChainId;

/**
 * The frames of one chain that went into a {@link SiteTotals}. One with all of another's sources knows at least as much.
 */
public record SourceFrames(FrameChainId chain, long firstFrame, long lastFrame) {
    public boolean includes(SourceFrames other) {
        return chain.equals(other.chain) && firstFrame <= other.firstFrame && lastFrame >= other.lastFrame;
    }

    boolean overlaps(SourceFrames other) {
        return chain.equals(other.chain) && firstFrame <= other.lastFrame && lastFrame >= other.firstFrame;
    }

    /** All the frames from the first of either to the last. */
    SourceFrames joinedWith(SourceFrames other) {
        return new SourceFrames(chain, Math.min(firstFrame, other.firstFrame), Math.max(lastFrame, other.lastFrame));
    }

    public void write(ByteWriter out) {
        chain.write(out);
        out.varint(firstFrame).varint(lastFrame - firstFrame);
    }

    public static SourceFrames read(ByteReader in) {
        FrameChainId chain = FrameChainId.read(in);
        long first = in.varint();
        return new SourceFrames(chain, first, first + in.varint());
    }
}
