package skycube.site.log;

import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.site.log.raft.EntryId;
import skycube.site.log.raft.ProgressMark;

/**
 * What a node tells the other two when they ask.
 *
 * @param fieldsDigest see {@link SchemaFieldsCheck}
 * @param unsettledMillis see {@link PendingRequests#unsettledMillis}
 * @param rolledUpBefore see {@link LogConfig#rolledUpBefore}
 * @param retainedBefore see {@link LogConfig#retainedBefore}
 * @param leads whether it leads, in which case {@code applied} is all that earlier terms committed, or more
 * @param isOnCopy whether its folder is not known to be its own
 * @param keptFrom records before this time have expired
 * @param refuses whether it does not serve. It and those after it come last, so that earlier releases can run beside this one
 * @param isDiskSlow see {@link SlowDiskDetector#isSlow}
 * @param copyOrigin more about a folder that {@code isOnCopy}, which an earlier release does not tell
 * @param retainedFrom retained totals before this time have expired
 */
record NodeStatus(
        long fieldsDigest,
        long wallMillis,
        long unsettledMillis,
        long rolledUpBefore,
        long retainedBefore,
        ProgressMark mark,
        EntryId applied,
        boolean leads,
        boolean isDiskFull,
        boolean isOnCopy,
        long keptFrom,
        NodeIdentityStatus identityStatus,
        boolean refuses,
        boolean isDiskSlow,
        FolderOrigin copyOrigin,
        long retainedFrom) {
    /** "SKYLOG", and the version of all that a site's nodes say to each other. */
    private static final long MAGIC_AND_VERSION = 0x534b_594c_4f47_0004L;

    boolean couldLead() {
        return !refuses && !isDiskFull && !isDiskSlow;
    }

    FolderOrigin folder() {
        return isOnCopy ? copyOrigin : FolderOrigin.OWN;
    }

    byte[] encode() {
        var out = new ByteWriter()
                .fixed(MAGIC_AND_VERSION)
                .fixed(fieldsDigest)
                .signed(wallMillis)
                .signed(unsettledMillis)
                .signed(rolledUpBefore)
                .signed(retainedBefore);
        mark.write(out);
        applied.write(out);
        identityStatus.write(out.flag(leads).flag(isDiskFull).flag(isOnCopy).varint(keptFrom));
        return out.flag(refuses)
                .flag(isDiskSlow)
                .varint(copyOrigin.ordinal())
                .varint(retainedFrom)
                .toArray();
    }

    static NodeStatus decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        if (in.fixed() != MAGIC_AND_VERSION) {
            throw new CorruptException("it runs another version of Skycube; give all three nodes the same");
        }
        return new NodeStatus(
                in.fixed(),
                in.signed(),
                in.signed(),
                in.signed(),
                in.signed(),
                ProgressMark.read(in),
                EntryId.read(in),
                in.flag(),
                in.flag(),
                in.flag(),
                in.varint(),
                NodeIdentityStatus.read(in),
                in.remaining() > 0 && in.flag(),
                in.remaining() > 0 && in.flag(),
                in.remaining() > 0
                        ? FolderOrigin.values()[in.below(FolderOrigin.values().length)]
                        : FolderOrigin.UNPROVED,
                in.remaining() > 0 ? in.varint() : 0);
    }
}
