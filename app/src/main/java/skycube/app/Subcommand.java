package skycube.app;

/**
 * A subcommand of {@code skycube}: a public class with picocli's {@code @Command} on it, listed in its module's {@code
 * META-INF/services/skycube.app.Subcommand}. The process ends when its {@code call} or {@code run} returns.
 */
public interface Subcommand {
    /** Marks one for which {@code @FILE} stands for the arguments in that file. For all others it is text like any other. */
    interface WithArgumentFiles extends Subcommand {}
}
