package skycube.hub.ledger;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.model.StoreTable;

/** One window of one view. */
public record WindowId(long view, Span window) implements Comparable<WindowId> {
    @Override
    public int compareTo(WindowId other) {
        return view != other.view ? Long.compare(view, other.view) : window.compareTo(other.window);
    }

    ByteWriter key(StoreTable table) {
        return table.key().fixed(view).fixed(window.start()).fixed(window.end());
    }

    static WindowId ofKey(byte[] key) {
        var in = new ByteReader(key);
        in.oneByte();
        return new WindowId(in.fixed(), new Span(in.fixed(), in.fixed()));
    }
}
