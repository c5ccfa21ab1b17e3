package skycube.app.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import skycube.hub.model.CatalogSigner;
import skycube.wire.EntryProof;

/**
 * A hub signs catalog entries with the key of its own certificate. A proof is valid if its certificate names a hub, and was
 * issued by the cluster's authority or by one of its {@link FormerAuthorities}. The certificate's dates do not matter, since
 * an entry outlives them.
 */
public final class CertificateCatalogSigner implements CatalogSigner {
    /** The key also signs TLS handshakes. This is longer than the part of those that a peer can choose. */
    private static final byte[] PURPOSE = "An entry of the catalog of a Skycube cluster, version 1:".getBytes(US_ASCII);

    /** A cluster gains two signers with each renewal. Beyond so many, a certificate is checked anew for each entry. */
    private static final int MAX_KNOWN_SIGNERS = 1_000;

    private final ReloadingKeyManager own;
    private final ReloadingTrustStore trust;
    private final long lineage;

    private final FormerAuthorities former;

    /** The certificates that have signed proofs, by the proof without its signature. */
    private final Map<EntryProof, X509Certificate> knownSigners = new ConcurrentHashMap<>();

    /** Goes by the files as they are now. Nodes use {@link NodeCredentials}. Only a hub's credential makes valid proofs. */
    public CertificateCatalogSigner(SecretsFolder secrets, String node) {
        this(
                new ReloadingKeyManager(secrets.credential(node), _ -> {}),
                new ReloadingTrustStore(secrets.authorityCertificate()));
    }

    CertificateCatalogSigner(ReloadingKeyManager own, ReloadingTrustStore trust) {
        this.own = own;
        this.trust = trust;
        lineage = trust.current().lineage();
        former = FormerAuthorities.in(own.file());
    }

    @Override
    public long authority() {
        return lineage;
    }

    @Override
    public long signersVersion() {
        return lineage + trust.current().edition();
    }

    @Override
    public boolean followsEarlierSecrets() {
        return authorities().count() > 1;
    }

    @Override
    public boolean hasPresentSigner(EntryProof proof) {
        try {
            return proof.authority() == lineage && trust.current().accepts(signerOf(proof));
        } catch (GeneralSecurityException | RuntimeException _) {
            return false;
        }
    }

    @Override
    public EntryProof prove(byte[] content) {
        try {
            var signature = Signature.getInstance(Credential.SIGNATURE_ALGORITHM);
            Credential signer = own.inUse();
            signature.initSign(signer.key());
            signature.update(PURPOSE);
            signature.update(content);
            return new EntryProof(lineage, Credential.encode(signer.certificate()), signature.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with this hub's key", e);
        }
    }

    @Override
    public boolean proves(EntryProof proof, byte[] content) {
        try {
            var signature = Signature.getInstance(Credential.SIGNATURE_ALGORITHM);
            signature.initVerify(signerOf(proof).getPublicKey());
            signature.update(PURPOSE);
            signature.update(content);
            return signature.verify(proof.signature());
        } catch (GeneralSecurityException | RuntimeException _) {
            return false; // The JDK's parsers do not declare all that they throw at malformed bytes.
        }
    }

    private X509Certificate signerOf(EntryProof proof) throws GeneralSecurityException {
        var signer = new EntryProof(proof.authority(), proof.signer(), EntryProof.NONE.signature());
        if (knownSigners.get(signer) instanceof X509Certificate known) {
            return known;
        }
        X509Certificate shown = Credential.decodeCertificate(proof.signer());
        if (authorities().noneMatch(authority -> Authority.hasSigned(authority, shown))) {
            throw new GeneralSecurityException("the authority is unknown");
        }
        if (Identity.of(shown).role() != Identity.Role.HUB || !Arrays.equals(shown.getEncoded(), proof.signer())) {
            throw new GeneralSecurityException("the signer is not just a hub's certificate");
        }
        if (knownSigners.size() < MAX_KNOWN_SIGNERS) {
            knownSigners.put(signer, shown);
        }
        return shown;
    }

    private Stream<PublicKey> authorities() {
        return former.with(trust.keysSinceStart()).keys().stream();
    }
}
