package skycube.app.cli;

import picocli.CommandLine.Option;
import skycube.outer.Quota;

/** The options that give a token its {@link Quota}, as a mixin. */
final class QuotaOptions {
    @Option(
            names = "--max-queries",
            paramLabel = "N",
            description = "The most standing queries that it may have (default: no limit).")
    private long queries = Quota.NO_LIMIT;

    @Option(
            names = "--max-questions",
            paramLabel = "N",
            description = "The most one-time questions that it may ask a node in a minute (default: no limit).")
    private long questionsPerMinute = Quota.NO_LIMIT;

    @Option(
            names = "--max-link-bytes",
            paramLabel = "N",
            description =
                    "Refuse its new queries and questions while it costs more bytes a minute on all links together (default: no limit).")
    private long linkBytesPerMinute = Quota.NO_LIMIT;

    Quota quota() {
        return new Quota(queries, questionsPerMinute, linkBytesPerMinute);
    }
}
