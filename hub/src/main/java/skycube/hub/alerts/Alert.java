package skycube.hub.alerts;

import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * An alert, as the API lists it and as Alertmanagers get it. Immutable.
 *
 * @param labels say which alert it is, and are equal at both hubs
 * @param annotations the row's other values, when it was last listed
 * @param since when its row was first surely true or, while it never was, first listed
 * @param trueUntil the end of the newest window that has surely had its row and, if it fires, has kept it firing. No hub can resolve it before then.
 * @param sites those that it is true for, whose answers can resolve it
 */
public record Alert(
        SortedMap<String, String> labels,
        State state,
        SortedMap<String, String> annotations,
        long since,
        long trueUntil,
        Set<String> sites) {
    public enum State {
        FIRING,
        PENDING,
        /** The row may or may not belong to the truth. */
        UNDECIDED
    }

    static void writeTexts(SortedMap<String, String> texts, ByteWriter out) {
        out.varint(texts.size());
        texts.forEach((name, text) -> out.text(name).text(text));
    }

    static SortedMap<String, String> readTexts(ByteReader in) {
        var texts = new TreeMap<String, String>();
        for (int left = in.count(); left > 0; left--) {
            texts.put(in.text(), in.text());
        }
        return texts;
    }
}
