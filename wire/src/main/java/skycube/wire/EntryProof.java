package skycube.wire;

import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * Shows that a hub made a catalog entry. Sites store it unread, and only hubs check it.
 *
 * <pre>
 * authority:8 signer signature
 * </pre>
 *
 * @param authority names the secrets under which it was made, and changes when those are replaced
 * @param signer the hub's certificate
 */
public record EntryProof(long authority, byte[] signer, byte[] signature) {
    /** That of an entry which has yet to be signed, or which an earlier release stored. */
    public static final EntryProof NONE = new EntryProof(0, new byte[0], new byte[0]);

    public void write(ByteWriter out) {
        out.fixed(authority).bytes(signer).bytes(signature);
    }

    public static EntryProof read(ByteReader in) {
        return new EntryProof(in.fixed(), in.bytes(), in.bytes());
    }

    boolean hasSignerOf(EntryProof other) {
        return authority == other.authority && Arrays.equals(signer, other.signer);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EntryProof proof && hasSignerOf(proof) && Arrays.equals(signature, proof.signature);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(signature);
    }
}
