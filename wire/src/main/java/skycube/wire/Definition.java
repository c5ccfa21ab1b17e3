package skycube.wire;

import java.util.HexFormat;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Series;

/**
 * A standing query as an operator gave it. It never changes, except that it can be deleted once, so copies of the
 * catalog merge without a vote.
 *
 * @param id random, chosen by the hub that took it
 * @param windows they start at its {@code from}
 * @param bounded whether small groups may wait for the window's end
 * @param createdAt of two live definitions with one name, the older keeps it
 */
public record Definition(
        long id,
        String name,
        String sql,
        Series windows,
        long refreshMillis,
        boolean bounded,
        String owner,
        long createdAt,
        boolean deleted) {

    /** The name of every look back: a query with one window, which lives only while someone waits for its answer. */
    public static final String LOOK_BACK = "~look-back";

    public boolean isLookBack() {
        return name.equals(LOOK_BACK);
    }

    public Definition tombstone() {
        return new Definition(id, name, "", windows, refreshMillis, bounded, owner, createdAt, true);
    }

    public String idText() {
        return HexFormat.of().toHexDigits(id);
    }

    public void write(ByteWriter out) {
        out.fixed(id).text(name).text(sql);
        Plain.write(windows, out);
        out.varint(refreshMillis).flag(bounded).text(owner).varint(createdAt).flag(deleted);
    }

    public static Definition read(ByteReader in) {
        return new Definition(
                in.fixed(),
                in.text(),
                in.text(),
                Plain.readSeries(in),
                in.varint(),
                in.flag(),
                in.text(),
                in.varint(),
                in.flag());
    }
}
