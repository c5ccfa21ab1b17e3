package skycube.site.log;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.log.raft.Incarnations;

/**
 * What a node says of itself when it asks for a {@link Status}.
 *
 * @param incarnation see {@link Incarnations#claimed}
 */
record StatusRequest(String node, long incarnation, LogTip tip) {
    byte[] encode() {
        var out = new ByteWriter().text(node).fixed(incarnation);
        tip.write(out);
        return out.toArray();
    }

    static StatusRequest read(ByteReader in) {
        return new StatusRequest(in.text(), in.fixed(), LogTip.read(in));
    }
}
