package skycube.wire;

import java.util.Optional;
import skycube.cube.ByteWriter;
import skycube.wire.vote.Ballot;

/**
 * One phase of an attempt to change the fleet. A hub signs it, and voters hand it back as they got it. So a stolen site key
 * can invent neither a ballot nor a version.
 *
 * @param fleetDigest names the version that is to be replaced
 * @param next is the proposed version, or empty until the hub has chosen one
 */
public record FleetMotion(long fleetDigest, Ballot ballot, Optional<Fleet> next, EntryProof proof) {
    /** No catalog entry begins with this byte, so a version that was only proposed cannot pass for a decided one. */
    private static final int KIND = 0xff;

    public static FleetMotion unsigned(long fleetDigest, Ballot ballot, Optional<Fleet> next) {
        return new FleetMotion(fleetDigest, ballot, next, EntryProof.NONE);
    }

    public FleetMotion with(EntryProof signed) {
        return new FleetMotion(fleetDigest, ballot, next, signed);
    }

    /** The bytes that the proof is about. */
    public byte[] content() {
        var out = new ByteWriter().oneByte(KIND).fixed(fleetDigest);
        out.fixed(ballot.round()).fixed(ballot.nonce()).flag(next.isPresent());
        next.ifPresent(fleet -> fleet.write(out));
        return out.toArray();
    }
}
