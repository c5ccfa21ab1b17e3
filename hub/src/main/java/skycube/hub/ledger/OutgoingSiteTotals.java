package skycube.hub.ledger;

import java.util.stream.IntStream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.NumberedKeySet;
import skycube.cube.ViewShape;
import skycube.wire.StatelessValueCodec;

/**
 * A copy of one site's totals as they were at one moment, for the other hub, which numbers the groups differently. The keys are most
 * of it, and are read from the window's own keys as they are sent.
 *
 * <pre>
 * records, shape, the number of the site's groups, the key of each, all the site's totals
 * </pre>
 */
public final class OutgoingSiteTotals {
    private final NumberedKeySet keys;
    private final int[] keyRows;
    private final ByteReader siteTotalsBytes;
    private ByteWriter part = new ByteWriter();
    private int sentKeys;

    OutgoingSiteTotals(SiteTotals siteTotals, ViewShape shape, NumberedKeySet windowKeys) {
        keys = windowKeys.snapshot();
        keyRows = IntStream.range(0, siteTotals.groups().size())
                .map(row -> (int) siteTotals.groups().number(row))
                .toArray();
        StatelessValueCodec.write(shape, part.varint(siteTotals.total(0)));
        part.varint(keyRows.length);
        var whole = new ByteWriter();
        siteTotals.write(whole);
        siteTotalsBytes = new ByteReader(whole.toArray());
    }

    public boolean isSent() {
        return siteTotalsBytes.remaining() == 0;
    }

    /** About what it holds that has yet to be sent. */
    public long heapBytes() {
        return (long) Integer.BYTES * keyRows.length + siteTotalsBytes.remaining();
    }

    /** The next of its bytes: about so many, or the rest. */
    public byte[] nextPart(int bytes) {
        while (sentKeys < keyRows.length && part.size() < bytes) {
            part.bytes(keys.get(keyRows[sentKeys++]));
        }
        int length = Math.clamp(bytes - part.size(), 0, siteTotalsBytes.remaining());
        byte[] next = part.raw(siteTotalsBytes.raw(length), 0, length).toArray();
        part = new ByteWriter();
        return next;
    }
}
