package skycube.site.log.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** The seals since the oldest time that is kept. Not safe for several threads. */
public final class Seals {
    private final LongArrayList times = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private long keptFrom;

    public void add(long position, long sealedBefore, long newKeptFrom) {
        times.add(sealedBefore);
        positions.add(position);
        keptFrom = newKeptFrom;
        int expired = firstAtOrBeyond(Math.min(keptFrom, sealedBefore));
        times.removeElements(0, expired);
        positions.removeElements(0, expired);
    }

    /** See {@link Records#sealPosition}. For a time that has expired it is the oldest seal that is kept. */
    public long position(long millis) {
        int index = firstAtOrBeyond(millis);
        if (index == times.size()) {
            throw new IllegalStateException(millis + " is not sealed yet");
        }
        return positions.getLong(index);
    }

    public long keptFrom() {
        return keptFrom;
    }

    public void write(ByteWriter out) {
        out.varint(keptFrom).varint(times.size());
        for (int i = 0; i < times.size(); i++) {
            out.varint(times.getLong(i)).varint(positions.getLong(i));
        }
    }

    public static Seals read(ByteReader in) {
        var seals = new Seals();
        seals.keptFrom = in.varint();
        for (long left = in.varint(); left > 0; left--) {
            seals.times.add(in.varint());
            seals.positions.add(in.varint());
        }
        return seals;
    }

    private int firstAtOrBeyond(long millis) {
        int found = Arrays.binarySearch(times.elements(), 0, times.size(), millis);
        return found >= 0 ? found : -found - 1;
    }
}
