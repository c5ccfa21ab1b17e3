package skycube.hub.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.NumberedKeySet;
import skycube.cube.Span;
import skycube.cube.ViewShape;
import skycube.wire.StatelessValueCodec;

/**
 * Takes the parts of an {@link OutgoingSiteTotals}, wherever they were cut. Its keys go into a table that can spill. The window
 * then stores it as a <em>lesson</em>:
 *
 * <pre>
 * the number of the site's groups, the row of each in this window's keys, all the site's totals
 * </pre>
 */
public final class IncomingSiteTotals {
    private static final int MAX_VARINT_BYTES = 10;

    private final Span window;
    private final NumberedKeySet keys = new NumberedKeySet();
    /** What has come after the last whole key. */
    private ByteWriter rest = new ByteWriter();

    private @Nullable ViewShape shape;
    private long records;
    private int groups;

    public IncomingSiteTotals(Span window) {
        this.window = window;
    }

    /** @throws CorruptException if the copy has a flaw. That shows with the last part at the latest, before any window is changed. */
    public void add(byte[] part, boolean isLast) {
        rest.raw(part, 0, part.length);
        if (shape == null || keys.size() < groups) {
            takeKeys(rest.toArray());
        }
        if (isLast) {
            var siteTotals = new SiteTotals(requireNonNull(shape), window);
            siteTotals.read(new ByteReader(rest.toArray()));
            if (keys.size() != groups || siteTotals.groups().size() != groups) {
                throw new CorruptException(
                        "expected a site's totals of " + groups + " groups, found " + keys.size() + " keys");
            }
        }
    }

    /** Writes its lesson and adds its keys to the window's, unless it is about records that have yet to come to those totals. */
    boolean writeLesson(SiteTotals siteTotals, ViewShape windowShape, NumberedKeySet windowKeys, ByteWriter out) {
        if (records > siteTotals.total(0) || !windowShape.equals(shape)) {
            return false;
        }
        out.varint(groups);
        for (int row = 0; row < groups; row++) {
            out.varint(windowKeys.add(keys, row));
        }
        out.raw(rest.toArray(), 0, rest.size());
        return true;
    }

    /** @param blank to read the other hub's totals into */
    static void replayLesson(ByteReader in, SiteTotals siteTotals, SiteTotals blank, NumberedKeySet windowKeys) {
        int[] groupOfRow = new int[in.count()];
        Arrays.setAll(groupOfRow, _ -> in.below(windowKeys.size()));
        blank.read(in);
        siteTotals.learnFrom(blank, groupOfRow);
    }

    private void takeKeys(byte[] bytes) {
        var in = new ByteReader(bytes);
        if (shape == null) {
            records = in.varint();
            shape = StatelessValueCodec.readShape(in);
            groups = in.below(Integer.MAX_VALUE);
        }
        int left = in.remaining();
        while (keys.size() < groups && left >= MAX_VARINT_BYTES) {
            int length = in.below(Integer.MAX_VALUE);
            if (length > in.remaining()) {
                break;
            }
            keys.add(bytes, in.skip(length), length);
            left = in.remaining();
        }
        rest = new ByteWriter().raw(bytes, bytes.length - left, left);
    }
}
