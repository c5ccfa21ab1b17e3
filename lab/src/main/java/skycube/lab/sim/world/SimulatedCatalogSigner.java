package skycube.lab.sim.world;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import skycube.cube.Digest;
import skycube.hub.model.CatalogSigner;
import skycube.wire.Catalog;
import skycube.wire.EntryProof;
import skycube.wire.SignedEntry;

/**
 * Stands in for a hub's keys. Its proofs are as long as real ones, but cheap, the same in every run, and no secret.
 *
 * @param former the earlier authorities that the hub knows
 */
public record SimulatedCatalogSigner(long authority, Set<Long> former) implements CatalogSigner {
    /** Those with which a simulated cluster begins. */
    public static final SimulatedCatalogSigner FIRST = new SimulatedCatalogSigner(1, Set.of());

    private static final int CERTIFICATE_BYTES = 340;
    private static final int SIGNATURE_BYTES = 71;

    /** Those of a cluster whose secrets were all replaced so many times. */
    public static SimulatedCatalogSigner after(int replacements) {
        return new SimulatedCatalogSigner(
                replacements + 1L,
                LongStream.rangeClosed(1, replacements).boxed().collect(Collectors.toSet()));
    }

    @Override
    public boolean followsEarlierSecrets() {
        return !former.isEmpty();
    }

    @Override
    public EntryProof prove(byte[] content) {
        return proofUnder(authority, content);
    }

    public List<SignedEntry> signed(List<? extends Catalog.Entry> entries) {
        return entries.stream().map(this::sign).toList();
    }

    @Override
    public boolean proves(EntryProof proof, byte[] content) {
        long claimed = proof.authority();
        return (claimed == authority || former.contains(claimed)) && proof.equals(proofUnder(claimed, content));
    }

    private static EntryProof proofUnder(long authority, byte[] content) {
        byte[] signature = noise(Digest.of(content) + authority, SIGNATURE_BYTES);
        return new EntryProof(authority, noise(authority, CERTIFICATE_BYTES), signature);
    }

    private static byte[] noise(long seed, int length) {
        var bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
