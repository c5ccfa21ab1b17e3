package skycube.hub.ledger;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.Chain;

/**
 * The frames of one chain that went into a {@link SiteTotals}. One with all of another's sources knows at least as much.
 */
public record Source(Chain chain, long firstFrame, long lastFrame) {
    public boolean includes(Source other) {
        return chain.equals(other.chain) && firstFrame <= other.firstFrame && lastFrame >= other.lastFrame;
    }

    boolean overlaps(Source other) {
        return chain.equals(other.chain) && firstFrame <= other.lastFrame && lastFrame >= other.firstFrame;
    }

    /** All the frames from the first of either to the last. */
    Source joinedWith(Source other) {
        return new Source(chain, Math.min(firstFrame, other.firstFrame), Math.max(lastFrame, other.lastFrame));
    }

    public void write(ByteWriter out) {
        chain.write(out);
        out.varint(firstFrame).varint(lastFrame - firstFrame);
    }

    public static Source read(ByteReader in) {
        Chain chain = Chain.read(in);
        long first = in.varint();
        return new Source(chain, first, first + in.varint());
    }
}
