package skycube.app.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which rows of an answer to show. The node sorts and searches all of them, not only those that it sends. */
final class RowOptions {
    @Option(names = "--sort", paramLabel = "COLUMN", description = "Sort all rows by that column, ascending.")
    private @Nullable String sort;

    @Option(names = "--desc", description = "With --sort, put the largest first.")
    private boolean descending;

    @Option(names = "--search", paramLabel = "TEXT", description = "Show only rows that contain the text, in any case.")
    private @Nullable String search;

    @Option(names = "--offset", paramLabel = "N", description = "Skip that many rows, up to 100,000.")
    private int offset;

    /** The URL's parameters, each after an ampersand. */
    String parameters() {
        return (sort == null ? "" : "&sort=" + FailoverClient.encode(sort))
                + (descending ? "&order=desc" : "")
                + (search == null ? "" : "&search=" + FailoverClient.encode(search))
                + (offset == 0 ? "" : "&offset=" + offset);
    }
}
