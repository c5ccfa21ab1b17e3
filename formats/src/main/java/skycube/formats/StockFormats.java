package skycube.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Optional;

/** The stock formats of one release. They are {@link FormatFile}s beside this class. */
public enum StockFormats {
    PRESENT(""),
    /**
     * They can repeat a batch that the last release has sent. Its folder has only the files that have changed since, and must
     * be emptied after each release.
     */
    LAST_RELEASE("last-release/");

    private final String folder;

    StockFormats(String folder) {
        this.folder = folder;
    }

    Optional<String> textOf(String name) throws IOException {
        String resource = folder + name.toLowerCase(Locale.ROOT) + ".format";
        try (InputStream file = name.matches("[\\w-]+") ? StockFormats.class.getResourceAsStream(resource) : null) {
            if (file != null) {
                return Optional.of(new String(file.readAllBytes(), UTF_8));
            }
        }
        return this == PRESENT ? Optional.empty() : PRESENT.textOf(name);
    }
}
