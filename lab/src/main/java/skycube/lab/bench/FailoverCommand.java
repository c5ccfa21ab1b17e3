package skycube.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;
import skycube.app.Subcommand;

@Command(
        name = "failover",
        description = "Lab: a bench in which one site's leader is killed again and again. It prints the stalest answer"
                + " of each kill. Any option of bench may follow, such as --queries, --rate or --project.")
public final class FailoverCommand implements Subcommand, Callable<Integer> {
    /** Just before a report and the end of a window, when the most is unreported. */
    private static final double FIRST_KILL_SECOND = 59.7;

    /** Ten kills then meet all phases of the 5 s between two reports, and windows that have just been sealed. */
    private static final double GAP_SECONDS = 30.5;

    private static final int DOWN_SECONDS = 12;

    @Option(names = "--kills", description = "Default: ${DEFAULT-VALUE}.")
    private int kills = 10;

    @Option(names = "--flood", description = "A sixth of all requests have new keys, from the tenth second on.")
    private boolean isFlooded;

    @Unmatched
    private List<String> benchOptions = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        var bench = new BenchCommand();
        new CommandLine(bench)
                .setOverwrittenOptionsAllowed(true)
                .parseArgs(arguments().toArray(String[]::new));
        return bench.call();
    }

    List<String> arguments() {
        int seconds = 5 * (int) Math.ceil((secondOf(kills - 1) + DOWN_SECONDS + 1) / 5);
        var arguments = new ArrayList<>(
                List.of("--sites=1", "--queries=10000", "--mix=customers", "--seconds=" + seconds, "--audit=0+70"));
        for (int kill = 0; kill < kills; kill++) {
            arguments.add(String.format(Locale.ROOT, "--fault=s0:kill@%.1f+%d", secondOf(kill), DOWN_SECONDS));
        }
        if (isFlooded) {
            arguments.addAll(List.of("--fault=s0:flood@10+" + (seconds - 10), "--settle=400"));
        }
        arguments.addAll(benchOptions);
        return arguments;
    }

    private static double secondOf(int kill) {
        return FIRST_KILL_SECOND + kill * GAP_SECONDS;
    }
}
