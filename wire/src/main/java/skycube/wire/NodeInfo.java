package skycube.wire;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * What a node runs with. Its bytes have their length before them, so that a later release can add fields at the end.
 *
 * <pre>
 * length node version format trustEdition serialNumbers* expiresAt
 * </pre>
 *
 * @param format the newest that it can read
 * @param trustEdition that of its {@code ca.pem}
 * @param serialNumbers those of the certificates that it shows
 */
public record NodeInfo(
        String node, String version, int format, int trustEdition, List<String> serialNumbers, long expiresAt) {
    public ByteWriter write(ByteWriter out) {
        var fields = new ByteWriter().text(node).text(version).varint(format).varint(trustEdition);
        return out.bytes(
                fields.list(serialNumbers, fields::text).signed(expiresAt).toArray());
    }

    public static NodeInfo read(ByteReader whole) {
        var in = new ByteReader(whole.bytes());
        return new NodeInfo(
                in.text(),
                in.text(),
                in.below(Integer.MAX_VALUE),
                in.below(Integer.MAX_VALUE),
                in.list(2, in::text),
                in.signed());
    }
}
