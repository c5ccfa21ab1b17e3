package skycube.app.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.cube.Digest;

/** The cluster's certificate authority. All keys are P-256. A node's certificate holds only its name and cluster. */
public record Authority(Credential credential) {
    private static final Duration LIFE = Duration.ofDays(30 * 365);
    /** A new certificate is valid from this long ago, so that a node with a slow clock takes it. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final String LINEAGE = "urn:skycube:lineage:";
    private static final SecureRandom RANDOM = new SecureRandom();

    private interface Extensions {
        void addTo(X509v3CertificateBuilder builder, PublicKey key) throws IOException, GeneralSecurityException;
    }

    public static Authority create(ClusterId cluster, Instant now) {
        return new Authority(sign(null, cluster.authorityName(), now, LIFE, Authority::markAsAuthority));
    }

    /** Makes an authority with a new key, and this one's name and lineage. */
    Authority successor(Instant now) {
        X509Certificate own = credential.certificate();
        var lineage = new GeneralName(
                GeneralName.uniformResourceIdentifier, LINEAGE + HexFormat.of().toHexDigits(lineageOf(own)));
        return new Authority(sign(null, own.getSubjectX500Principal(), now, LIFE, (builder, key) -> {
            markAsAuthority(builder, key);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(lineage));
        }));
    }

    /**
     * Names the secrets that an authority belongs to. It is a digest of the key that {@code init} made, which each successor
     * repeats. Proofs in the catalog carry it, so the hubs need not change to a successor at the same moment.
     */
    static long lineageOf(X509Certificate authority) {
        try {
            return Stream.ofNullable(authority.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .map(name -> String.valueOf(name.get(1)))
                    .filter(name -> name.matches(LINEAGE + "[0-9a-f]{16}"))
                    .map(name -> HexFormat.fromHexDigitsToLong(name.substring(LINEAGE.length())))
                    .findFirst()
                    .orElseGet(() -> Digest.of(authority.getPublicKey().getEncoded()) | 1);
        } catch (CertificateParsingException e) {
            throw new CommandFailure("an authority's certificate is damaged: " + e.getMessage());
        }
    }

    static boolean hasSigned(PublicKey authority, X509Certificate certificate) {
        try {
            certificate.verify(authority);
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static Instant issuedAt(X509Certificate certificate) {
        return certificate.getNotBefore().toInstant().plus(BACKDATING);
    }

    public Credential issue(Identity identity, Instant now, Duration life) {
        return sign(credential, identity.subject(), now, life, (_, _) -> {});
    }

    /** For HTTPS alone: it names no {@link Identity}, so no link or log takes it. */
    public Credential issueForHosts(String node, Collection<String> hosts, Instant now, Duration life) {
        var names = new GeneralNames(hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
        return sign(
                credential,
                httpsSubject(node),
                now,
                life,
                (builder, _) -> builder.addExtension(Extension.subjectAlternativeName, false, names)
                        .addExtension(
                                Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                        .addExtension(
                                Extension.authorityKeyIdentifier,
                                false,
                                new JcaX509ExtensionUtils()
                                        .createAuthorityKeyIdentifier(
                                                credential.certificate().getPublicKey())));
    }

    static X500Principal httpsSubject(String node) {
        return new X500Principal("CN=" + node + ",O=https");
    }

    private static void markAsAuthority(X509v3CertificateBuilder builder, PublicKey key)
            throws IOException, GeneralSecurityException {
        builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    /** @param signer null for a certificate that signs itself */
    private static Credential sign(
            @Nullable Credential signer, X500Principal subject, Instant now, Duration life, Extensions extensions) {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair pair = generator.generateKeyPair();
            var builder = new JcaX509v3CertificateBuilder(
                    signer == null ? subject : signer.certificate().getSubjectX500Principal(),
                    new BigInteger(63, RANDOM).setBit(62),
                    Date.from(now.minus(BACKDATING)),
                    Date.from(now.plus(life)),
                    subject,
                    pair.getPublic());
            extensions.addTo(builder, pair.getPublic());
            var signature = new JcaContentSignerBuilder(Credential.SIGNATURE_ALGORITHM)
                    .build(signer == null ? pair.getPrivate() : signer.key());
            return new Credential(
                    pair.getPrivate(), new JcaX509CertificateConverter().getCertificate(builder.build(signature)));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a certificate for " + subject, e);
        }
    }
}
