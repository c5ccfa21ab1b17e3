package skycube.shipper.format;

import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Brings a request's host and path into one form, whichever server logged them. */
final class RequestFields {
    /** The path of a request that has none. */
    private static final String NO_PATH = "-";

    private static final Pattern PORT_AND_DOT = Pattern.compile("(\\[[^]]*]|[^:]*?)\\.?(?::\\d*)?");
    /** A target may hold spaces. Without a protocol after it, as in HTTP/0.9, it must look like a path. */
    private static final Pattern REQUEST_LINE =
            Pattern.compile("\\S++ ++(.*\\S) ++HTTP/\\S*+ *|[A-Z]++ ++((?:/|https?://).*)", Pattern.DOTALL);
    /** A request line may name its target as a whole URL. */
    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/]*/?", Pattern.CASE_INSENSITIVE);

    private RequestFields() {}

    /** As nginx's {@code $host} has it: in lower case, with no port and no dot at the end. */
    static String domainOf(String host) {
        Matcher parts = PORT_AND_DOT.matcher(host);
        return (parts.matches() ? parts.group(1) : host).toLowerCase(Locale.ROOT);
    }

    static String pathOfRequestLine(String request) {
        Matcher parts = REQUEST_LINE.matcher(request);
        return parts.matches() ? pathOfTarget(Objects.requireNonNullElse(parts.group(1), parts.group(2))) : NO_PATH;
    }

    /** Without the query, which would make nearly every path a group of its own. */
    static String pathOfTarget(String target) {
        int query = target.indexOf('?');
        return ORIGIN.matcher(query < 0 ? target : target.substring(0, query)).replaceFirst("/");
    }
}
