package skycube.app.security;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.app.CommandFailure;

/** A private key and its certificate. They share one PEM file, so that a renewal replaces both or neither. */
public record Credential(PrivateKey key, X509Certificate certificate) {
    static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    public static Credential read(Path file) {
        String pem = SecretsFolder.read(file);
        try {
            var key = new PKCS8EncodedKeySpec(section(pem, "PRIVATE KEY"));
            return new Credential(KeyFactory.getInstance("EC").generatePrivate(key), certificateIn(pem));
        } catch (GeneralSecurityException e) {
            throw unusable(file, "key and certificate", e);
        }
    }

    public static X509Certificate readCertificate(Path file) {
        return certificatesIn(SecretsFolder.read(file), file).getFirst();
    }

    /** Returns at least one. */
    static List<X509Certificate> certificatesIn(String pem, Path file) {
        try {
            var certificates = new ArrayList<X509Certificate>();
            for (byte[] encoded : sections(pem, "CERTIFICATE")) {
                certificates.add(decodeCertificate(encoded));
            }
            if (certificates.isEmpty()) {
                throw new GeneralSecurityException("it has no whole PEM section of that kind");
            }
            return certificates;
        } catch (GeneralSecurityException e) {
            throw unusable(file, "certificate", e);
        }
    }

    String serialNumber() {
        return certificate.getSerialNumber().toString(16);
    }

    /** Whether the certificate is this key's. A file that was put together from two others may fail this. */
    boolean isPair() {
        try {
            var signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    public String pem() {
        return pem("PRIVATE KEY", key.getEncoded()) + certificatePem();
    }

    public String certificatePem() {
        return pem(certificate);
    }

    static String pem(X509Certificate certificate) {
        return pem("CERTIFICATE", encode(certificate));
    }

    static byte[] encode(X509Certificate certificate) {
        try {
            return certificate.getEncoded();
        } catch (CertificateException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Without the key, which must never reach a log. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    private static X509Certificate certificateIn(String pem) throws GeneralSecurityException {
        return decodeCertificate(section(pem, "CERTIFICATE"));
    }

    static X509Certificate decodeCertificate(byte[] bytes) throws CertificateException {
        var encoded = new ByteArrayInputStream(bytes);
        return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded);
    }

    private static CommandFailure unusable(Path file, String what, GeneralSecurityException cause) {
        return new CommandFailure("%s holds no usable %s (%s); copy it again from where `skycube init` was run"
                .formatted(file, what, cause.getMessage()));
    }

    static String pem(String kind, byte[] bytes) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(kind, lines, kind);
    }

    private static byte[] section(String pem, String kind) throws GeneralSecurityException {
        return sections(pem, kind).stream().findFirst().orElse(new byte[0]);
    }

    static List<byte[]> sections(String pem, String kind) throws GeneralSecurityException {
        Matcher sections =
                Pattern.compile("-----BEGIN " + kind + "-----([^-]+)-----END").matcher(pem);
        try {
            return sections.results()
                    .map(section -> Base64.getMimeDecoder().decode(section.group(1)))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new GeneralSecurityException("its " + kind + " is not Base64", e);
        }
    }
}
