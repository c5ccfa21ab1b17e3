package skycube.formats;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Brings a request's host and path into one form, whichever server logged them. What a request lacks is empty. */
final class HostPathNormalizer {
    private static final Pattern PORT_AND_DOT = Pattern.compile("(\\[[^]]*]|[^:]*?)\\.?(?::\\d*)?");
    /** Without a protocol after it, as in HTTP/0.9, a target must look like one. */
    private static final Pattern SIMPLE_REQUEST = Pattern.compile("[A-Z]++ ++((?:/|https?://).*)", Pattern.DOTALL);
    /** A request line may name its target as a whole URL. Varnish puts the Host header before any target, also before {@code *} or a URL. */
    private static final Pattern ORIGIN =
            Pattern.compile("^(?:http://[^/?]*?)?https?://(?:[^/?@]*@)?([^/?*]*)", Pattern.CASE_INSENSITIVE);

    private HostPathNormalizer() {}

    /** As nginx's {@code $host} has it: in lower case, with no port and no dot at the end. */
    static String domainOf(String host) {
        if (host.indexOf(':') < 0 && !host.endsWith(".")) {
            return host.toLowerCase(Locale.ROOT);
        }
        Matcher parts = PORT_AND_DOT.matcher(host);
        return (parts.matches() ? parts.group(1) : host).toLowerCase(Locale.ROOT);
    }

    /** What stands between the method and the protocol, which may hold spaces. */
    static String targetOf(String requestLine) {
        String request = requestLine.stripTrailing();
        int first = request.indexOf(' ');
        int last = request.lastIndexOf(' ');
        if (first > 0 && request.startsWith(" HTTP/", last)) {
            return request.substring(first, last).strip();
        }
        Matcher parts = SIMPLE_REQUEST.matcher(request);
        return parts.matches() ? parts.group(1) : "";
    }

    static String domainOfTarget(String target) {
        Matcher origin = ORIGIN.matcher(target);
        return origin.lookingAt() ? domainOf(origin.group(1)) : "";
    }

    /** Without the query, which would make nearly every path a group of its own. */
    static String pathOfTarget(String target) {
        int query = target.indexOf('?');
        String path = query < 0 ? target : target.substring(0, query);
        if (path.isEmpty() || path.startsWith("/")) {
            return path;
        }
        String rest = ORIGIN.matcher(path).replaceFirst("");
        return rest.isEmpty() ? "/" : rest;
    }
}
