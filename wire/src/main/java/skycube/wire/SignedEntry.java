package skycube.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * A catalog entry as it is stored and sent. A list of them is a count, and then for each:
 *
 * <pre>
 * 0..2 entry               without a proof, as earlier releases wrote all
 * 3..5 entry proof
 * 6..8 entry signature     by the signer of the entry before it
 * </pre>
 *
 * Within each row the first number is for a {@link QueryDefinition}, the second for a {@link Fleet}, and the third for {@link DeletedIds}.
 */
public record SignedEntry(Catalog.Entry entry, EntryProof proof) {
    private static final int OBJECT_BYTES = 200;
    private static final int KINDS = 3;
    private static final int NO_PROOF = 0;
    private static final int WHOLE_PROOF = 1;
    private static final int SAME_SIGNER = 2;

    public static List<SignedEntry> unsigned(Collection<? extends Catalog.Entry> entries) {
        return entries.stream()
                .map(entry -> new SignedEntry(entry, EntryProof.NONE))
                .toList();
    }

    /** What a signature is over. A release that changes the bytes of an entry must still write older entries as before. */
    public static byte[] contentOf(Catalog.Entry entry) {
        var out = new ByteWriter().oneByte(kindOf(entry));
        entry.write(out);
        return out.toArray();
    }

    /** It leaves out the signature, because both hubs may sign the same entry. */
    public long digest() {
        long ofEntry = switch (entry) {
            case Fleet fleet -> fleet.digest();
            case DeletedIds(long first, long last) -> scramble(~scramble(first) + last);
            case QueryDefinition tombstone
            when tombstone.deleted() ->
                scramble(scramble(scramble(tombstone.id()) + tombstone.deletedAt())
                        + tombstone.name().hashCode());
            case QueryDefinition live
            when live.replacement().isPresent() -> scramble(scramble(live.id()) + live.stageNumber());
            case QueryDefinition live -> scramble(live.id());
        };
        return scramble(ofEntry + proof.authority());
    }

    /** About its length before compression, in a list in which it follows an entry with that proof. */
    int bytesAfter(EntryProof previous) {
        return entry.bytes() + proof.signature().length + (proof.hasSignerOf(previous) ? 0 : proof.signer().length);
    }

    static int bytesOf(List<SignedEntry> entries) {
        int bytes = 0;
        EntryProof previous = EntryProof.NONE;
        for (SignedEntry one : entries) {
            bytes += one.bytesAfter(previous);
            previous = one.proof;
        }
        return bytes;
    }

    /** About the most that those entries take of the heap. A fleet is many small objects. */
    static long heapBytesOf(List<SignedEntry> entries) {
        return entries.stream()
                .mapToLong(
                        one -> OBJECT_BYTES + (one.entry instanceof Fleet ? 8L : 1L) * one.bytesAfter(EntryProof.NONE))
                .sum();
    }

    public static ByteWriter write(List<SignedEntry> entries, ByteWriter out) {
        out.varint(entries.size());
        EntryProof previous = EntryProof.NONE;
        for (SignedEntry one : entries) {
            int form = one.proof.equals(EntryProof.NONE)
                    ? NO_PROOF
                    : one.proof.hasSignerOf(previous) ? SAME_SIGNER : WHOLE_PROOF;
            one.entry.write(out.oneByte(form * KINDS + kindOf(one.entry)));
            if (form == WHOLE_PROOF) {
                one.proof.write(out);
            } else if (form == SAME_SIGNER) {
                out.bytes(one.proof.signature());
            }
            previous = one.proof;
        }
        return out;
    }

    public static List<SignedEntry> read(ByteReader in) {
        var entries = new ArrayList<SignedEntry>();
        EntryProof proof = EntryProof.NONE;
        for (int left = in.count(); left > 0; left--) {
            int tag = in.below((SAME_SIGNER + 1) * KINDS);
            Catalog.Entry entry = readEntry(tag % KINDS, in);
            proof = switch (tag / KINDS) {
                case NO_PROOF -> EntryProof.NONE;
                case WHOLE_PROOF -> EntryProof.read(in);
                default -> new EntryProof(proof.authority(), proof.signer(), in.bytes());
            };
            entries.add(new SignedEntry(entry, proof));
        }
        return List.copyOf(entries);
    }

    private static int kindOf(Catalog.Entry entry) {
        return switch (entry) {
            case QueryDefinition _ -> 0;
            case Fleet _ -> 1;
            case DeletedIds _ -> 2;
        };
    }

    private static Catalog.Entry readEntry(int kind, ByteReader in) {
        return switch (kind) {
            case 0 -> QueryDefinitionFormat.read(in);
            case 1 -> FleetFormat.read(in);
            default -> DeletedIds.read(in);
        };
    }

    /** Ids are consecutive, so they are scrambled: otherwise different sets of them would have equal sums. */
    private static long scramble(long value) {
        long mixed = value + 1;
        for (int round = 0; round < 3; round++) {
            mixed = (mixed ^ mixed >>> 31) * 0x9e3779b97f4a7c15L;
        }
        return mixed ^ mixed >>> 31;
    }
}
