package skycube.app;

import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code skycube} command. */
@Command(
        name = "skycube",
        description = "Wide-area streaming analytics with bounds that always hold.",
        version = "skycube " + Main.VERSION,
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    public static final String VERSION = "0.1.0";

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(commandLine(arguments).execute(arguments));
    }

    /** Builds only the subcommand that the arguments name, if they name one, so that a node pays for no other. */
    public static CommandLine commandLine(String... arguments) {
        var all = ServiceLoader.load(Subcommand.class).stream().toList();
        String wanted = arguments.length == 0 ? "" : arguments[0];
        var named = all.stream()
                .filter(each -> each.type().getAnnotation(Command.class).name().equals(wanted))
                .toList();
        var commandLine = new CommandLine(new Main());
        (named.isEmpty() ? all : named).forEach(each -> commandLine.addSubcommand(each.get()));
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((problem, command, _) -> {
                    if (problem instanceof Failure failure) {
                        command.getErr().println("skycube: " + failure.getMessage());
                        return failure.exitCode();
                    }
                    problem.printStackTrace(command.getErr());
                    return Failure.BROKEN;
                });
    }
}
