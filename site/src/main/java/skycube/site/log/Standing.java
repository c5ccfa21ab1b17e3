package skycube.site.log;

import java.util.Map;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.site.log.raft.Incarnations;

/**
 * The part of a {@link Status} that says who the node is, and what it makes of the caller.
 *
 * @param incarnation see {@link Incarnations#claimed}
 * @param recorded the newest incarnations that it knows of the other two nodes
 * @param hearsRecordedCaller whether the incarnation that it has recorded under the caller's name has called lately
 * @param holdsCallersTip see {@link LogTip#liesOn}
 */
record Standing(
        long incarnation,
        boolean hasJoined,
        Map<String, Long> recorded,
        boolean hearsRecordedCaller,
        LogTip tip,
        boolean holdsCallersTip) {
    long recordOf(String node) {
        return recorded.getOrDefault(node, Incarnations.NONE);
    }

    void write(ByteWriter out) {
        Incarnations.write(recorded, out.fixed(incarnation).flag(hasJoined));
        tip.write(out.flag(hearsRecordedCaller));
        out.flag(holdsCallersTip);
    }

    static Standing read(ByteReader in) {
        return new Standing(in.fixed(), in.flag(), Incarnations.read(in), in.flag(), LogTip.read(in), in.flag());
    }
}
