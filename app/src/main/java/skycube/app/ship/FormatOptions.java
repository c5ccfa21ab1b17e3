package skycube.app.ship;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.formats.FormatException;
import skycube.formats.FormatResolver;
import skycube.formats.LineFormat;
import skycube.formats.StockFormats;

/** The options that say how to read a line. */
final class FormatOptions {
    @Option(
            names = "--format",
            description = "json (the default) for a record on each line, a format file, or one of "
                    + FormatResolver.STOCK + ".")
    private String format = "json";

    @Option(
            names = "--log-format",
            paramLabel = "TEXT",
            description = "nginx's log_format, if it is not combined followed by host and request_time.")
    private @Nullable String logFormat;

    @Option(
            names = "--field",
            paramLabel = "NAME=VARIABLE",
            description = "Send one more of the log's fields, as text: cache_status=upstream_cache_status.")
    private Map<String, String> fields = new LinkedHashMap<>();

    LineFormat lineFormat() {
        return lineFormat(StockFormats.PRESENT);
    }

    LineFormat lineFormat(StockFormats stock) {
        try {
            return FormatResolver.of(format, Optional.ofNullable(logFormat), fields, stock);
        } catch (FormatException e) {
            throw new CommandFailure(CommandFailure.MISCONFIGURED, String.valueOf(e.getMessage()));
        }
    }
}
