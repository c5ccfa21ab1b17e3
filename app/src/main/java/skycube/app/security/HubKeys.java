package skycube.app.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import skycube.cube.Digest;
import skycube.hub.model.CatalogKeys;
import skycube.wire.Proof;

/**
 * A hub signs catalog entries with the key of its own certificate. A proof is valid if its certificate names a hub, and was
 * issued by the cluster's authority or by one of its {@link FormerAuthorities}. The certificate's dates do not matter, since
 * an entry outlives them.
 */
public final class HubKeys implements CatalogKeys {
    /** The key also signs TLS handshakes. This is longer than the part of those that a peer can choose. */
    private static final byte[] PURPOSE = "An entry of the catalog of a Skycube cluster, version 1:".getBytes(US_ASCII);

    /** A cluster gains two signers with each renewal. Beyond so many, a certificate is checked anew for each entry. */
    private static final int MAX_KNOWN_SIGNERS = 1_000;

    private final PrivateKey key;
    private final byte[] certificate;
    private final long authority;
    private final Map<Long, PublicKey> authorities = new HashMap<>();
    /** By proofs without their signatures. */
    private final Map<Proof, PublicKey> knownSigners = new ConcurrentHashMap<>();

    /** @param node whose credential signs. Only a hub's makes valid proofs. */
    public HubKeys(Secrets secrets, String node) {
        Credential own = Credential.read(secrets.credential(node));
        PublicKey present = secrets.authorityPublicKey();
        key = own.key();
        certificate = own.encodedCertificate();
        authority = idOf(present);
        FormerAuthorities.in(secrets.credential(node)).keys().forEach(former -> authorities.put(idOf(former), former));
        authorities.put(authority, present);
    }

    @Override
    public long authority() {
        return authority;
    }

    @Override
    public boolean followsEarlierSecrets() {
        return authorities.size() > 1;
    }

    @Override
    public Proof prove(byte[] content) {
        try {
            var signature = Signature.getInstance(Credential.SIGNATURE_ALGORITHM);
            signature.initSign(key);
            signature.update(PURPOSE);
            signature.update(content);
            return new Proof(authority, certificate, signature.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with this hub's key", e);
        }
    }

    @Override
    public boolean proves(Proof proof, byte[] content) {
        try {
            var signature = Signature.getInstance(Credential.SIGNATURE_ALGORITHM);
            signature.initVerify(hubKeyIn(proof));
            signature.update(PURPOSE);
            signature.update(content);
            return signature.verify(proof.signature());
        } catch (GeneralSecurityException | RuntimeException _) {
            return false; // The JDK's parsers do not declare all that they throw at malformed bytes.
        }
    }

    private PublicKey hubKeyIn(Proof proof) throws GeneralSecurityException {
        if (!(authorities.get(proof.authority()) instanceof PublicKey issuer)) {
            throw new GeneralSecurityException("the authority is unknown");
        }
        var signer = new Proof(proof.authority(), proof.signer(), Proof.NONE.signature());
        if (knownSigners.get(signer) instanceof PublicKey known) {
            return known;
        }
        X509Certificate shown = Credential.decodeCertificate(proof.signer());
        shown.verify(issuer);
        if (Identity.of(shown).role() != Identity.Role.HUB || !Arrays.equals(shown.getEncoded(), proof.signer())) {
            throw new GeneralSecurityException("the signer is not just a hub's certificate");
        }
        if (knownSigners.size() < MAX_KNOWN_SIGNERS) {
            knownSigners.put(signer, shown.getPublicKey());
        }
        return shown.getPublicKey();
    }

    private static long idOf(PublicKey authority) {
        return Digest.of(authority.getEncoded()) | 1;
    }
}
