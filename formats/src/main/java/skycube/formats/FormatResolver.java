package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the format that a shipper's arguments name. */
public final class FormatResolver {
    public static final String STOCK =
            "nginx, nginx-combined, nginx-json, caddy, envoy, envoy-json, traefik, haproxy, varnish, cloudfront, cloudflare, fastly, akamai";

    private FormatResolver() {}

    /**
     * @param name json, a stock format, or the path of a format file
     * @param logFormat nginx's, which replaces the format's layout
     * @param extras more columns, each with the field whose text it takes
     */
    public static LineFormat of(String name, Optional<String> logFormat, Map<String, String> extras) {
        return of(name, logFormat, extras, StockFormats.PRESENT);
    }

    public static LineFormat of(
            String name, Optional<String> logFormat, Map<String, String> extras, StockFormats stock) {
        if (name.equalsIgnoreCase("json")) {
            return logFormat.isEmpty() && extras.isEmpty() ? LineFormat.json() : of("nginx", logFormat, extras, stock);
        }
        FormatFile file = read(name, stock);
        logFormat.ifPresent(text -> file.set("layout", "nginx " + text));
        extras.forEach((column, field) -> file.setColumn(column, "text " + field.replace("$", "")));
        return file.toFormat();
    }

    public static LineFormat nginx(String logFormat, Map<String, String> extras) {
        return of("nginx", Optional.of(logFormat), extras);
    }

    /** A format that a sender asks a site for. It may bring no pattern of its own, since one can take hours to match. */
    public static LineFormat forRequest(String base, String changes) {
        var file = new FormatFile(base);
        if (!Collections.disjoint(file.add(changes), Set.of("layout", "skip"))) {
            throw new FormatException("only the shipper takes a layout or skip of your own");
        }
        return file.toFormat();
    }

    static FormatFile read(String name, StockFormats stock) {
        try {
            return stock.textOf(name).orElse(null) instanceof String text
                    ? FormatFile.ofStock(text, stock)
                    : new FormatFile(new String(Files.readAllBytes(Path.of(name)), UTF_8), stock);
        } catch (IOException _) {
            throw new FormatException("%s is no file that can be read, and none of json, %s".formatted(name, STOCK));
        }
    }
}
