package skycube.app.topology;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port. The host is looked up at each use, so a name may move. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

    /** @throws IllegalArgumentException unless the text is {@code HOST:PORT} or {@code [IPV6]:PORT} */
    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("expected HOST:PORT, found \"" + text + "\"");
        }
        return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), port);
    }

    /** May block on DNS. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
