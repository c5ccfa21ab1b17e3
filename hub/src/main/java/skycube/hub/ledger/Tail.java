package skycube.hub.ledger;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What a site has sent of a sealed window since that became full. It lies on disk, a {@link Run} for each report,
 * and the site's totals stay as they were before, with bounds that are still true. Only a final answer reads it.
 *
 * @param firstRun those before it belong to a chain that has started over
 * @param isWhole whether the site withholds nothing more
 */
public record Tail(int firstRun, int endRun, boolean isWhole) {
    public static final Tail NONE = new Tail(0, 0, false);

    public boolean exists() {
        return firstRun < endRun;
    }

    Tail longer(boolean isLast) {
        return new Tail(firstRun, endRun + 1, isLast);
    }

    Tail dropped() {
        return new Tail(endRun, endRun, false);
    }

    void write(ByteWriter out) {
        out.varint(firstRun).varint(endRun).flag(isWhole);
    }

    static Tail read(ByteReader in) {
        return new Tail(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE), in.flag());
    }
}
