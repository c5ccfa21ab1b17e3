package skycube.site.log;

import java.util.Map;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.log.raft.NodeIncarnationTable;

/**
 * The part of a {@link NodeStatus} that says who the node is, and what it makes of the caller.
 *
 * @param incarnation see {@link NodeIncarnationTable#claimed}
 * @param recorded the newest incarnations that it knows of the other two nodes
 * @param hearsRecordedCaller whether the incarnation that it has recorded under the caller's name has called lately
 * @param holdsCallersTip see {@link AppliedLogEnd#liesOn}
 */
record NodeIdentityStatus(
        long incarnation,
        boolean hasJoined,
        Map<String, Long> recorded,
        boolean hearsRecordedCaller,
        AppliedLogEnd logEnd,
        boolean holdsCallersTip) {
    long recordOf(String node) {
        return recorded.getOrDefault(node, NodeIncarnationTable.NONE);
    }

    void write(ByteWriter out) {
        NodeIncarnationTable.write(recorded, out.fixed(incarnation).flag(hasJoined));
        logEnd.write(out.flag(hearsRecordedCaller));
        out.flag(holdsCallersTip);
    }

    static NodeIdentityStatus read(ByteReader in) {
        return new NodeIdentityStatus(
                in.fixed(), in.flag(), NodeIncarnationTable.read(in), in.flag(), AppliedLogEnd.read(in), in.flag());
    }
}
