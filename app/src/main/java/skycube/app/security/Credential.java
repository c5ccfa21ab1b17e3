package skycube.app.security;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skycube.app.Failure;

/** A private key and its certificate. They share one PEM file, so that a renewal replaces both or neither. */
public record Credential(PrivateKey key, X509Certificate certificate) {
    public static Credential read(Path file) {
        try {
            var key = new PKCS8EncodedKeySpec(section(Secrets.read(file), "PRIVATE KEY"));
            return new Credential(KeyFactory.getInstance("EC").generatePrivate(key), readCertificate(file));
        } catch (GeneralSecurityException e) {
            throw new Failure(file + " holds no usable key: " + e.getMessage());
        }
    }

    public static X509Certificate readCertificate(Path file) {
        try {
            var encoded = new ByteArrayInputStream(section(Secrets.read(file), "CERTIFICATE"));
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded);
        } catch (GeneralSecurityException e) {
            throw new Failure(file + " holds no usable certificate: " + e.getMessage());
        }
    }

    public String pem() {
        return pem("PRIVATE KEY", key.getEncoded()) + certificatePem();
    }

    public String certificatePem() {
        try {
            return pem("CERTIFICATE", certificate.getEncoded());
        } catch (CertificateException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Without the key, which must never reach a log. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    private static String pem(String kind, byte[] bytes) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(kind, lines, kind);
    }

    private static byte[] section(String pem, String kind) throws GeneralSecurityException {
        Matcher section =
                Pattern.compile("-----BEGIN " + kind + "-----([^-]+)-----END").matcher(pem);
        try {
            return Base64.getMimeDecoder().decode(section.find() ? section.group(1) : "");
        } catch (IllegalArgumentException e) {
            throw new GeneralSecurityException("its " + kind + " is not Base64", e);
        }
    }
}
