package skycube.app.security;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import skycube.app.topology.Topology;

/**
 * Whom a node's certificate names: its subject is {@code CN=node, OU=member, O=role}.
 *
 * @param member the node's site, or the hub's own name: the one that it speaks for on a link
 */
public record Identity(Role role, String member, String node) {
    private static final Pattern SUBJECT = Pattern.compile("CN=([\\w.-]+),OU=([\\w.-]+),O=(site|hub)");

    public enum Role {
        SITE,
        HUB;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static Identity hub(String name) {
        return new Identity(Role.HUB, name, name);
    }

    public static List<Identity> allIn(Topology topology) {
        var all = new ArrayList<Identity>();
        topology.hubs().forEach(hub -> all.add(hub(hub.name())));
        topology.sites()
                .forEach(site ->
                        site.nodes().forEach(node -> all.add(new Identity(Role.SITE, site.name(), node.name()))));
        return all;
    }

    public static Identity of(X509Certificate certificate) throws CertificateException {
        return parse(certificate.getSubjectX500Principal())
                .orElseThrow(() -> new CertificateException("the certificate names no node"));
    }

    /** Puts any certificate's subject into words, for a message. */
    static String describe(X500Principal subject) {
        return parse(subject).map(Identity::toString).orElse(subject.getName());
    }

    private static Optional<Identity> parse(X500Principal subject) {
        Matcher parts = SUBJECT.matcher(subject.getName());
        return parts.matches()
                ? Optional.of(new Identity(
                        Role.valueOf(parts.group(3).toUpperCase(Locale.ROOT)), parts.group(2), parts.group(1)))
                : Optional.empty();
    }

    public X500Principal subject() {
        return new X500Principal("CN=%s,OU=%s,O=%s".formatted(node, member, role.word()));
    }

    @Override
    public String toString() {
        return role == Role.HUB ? "hub " + node : "node " + node + " of site " + member;
    }
}
