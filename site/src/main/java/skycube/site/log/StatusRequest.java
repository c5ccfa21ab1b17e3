package skycube.site.log;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.log.raft.NodeIncarnationTable;

/**
 * What a node says of itself when it asks for a {@link NodeStatus}.
 *
 * @param incarnation see {@link NodeIncarnationTable#claimed}
 */
record StatusRequest(String node, long incarnation, AppliedLogEnd logEnd) {
    byte[] encode() {
        var out = new ByteWriter().text(node).fixed(incarnation);
        logEnd.write(out);
        return out.toArray();
    }

    static StatusRequest read(ByteReader in) {
        return new StatusRequest(in.text(), in.fixed(), AppliedLogEnd.read(in));
    }
}
