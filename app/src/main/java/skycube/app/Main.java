package skycube.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import skycube.wire.TopologyRefusedException;

/** The {@code skycube} command. */
@Command(
        name = "skycube",
        description = "Wide-area streaming analytics with bounds that always hold.",
        versionProvider = Version.class,
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {

    private Main() {}

    public static void main(String[] arguments) {
        // Unlike System.out, this tells when its reader is gone, and does not depend on the locale.
        var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
        System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
        var err = new PrintWriter(System.err, true, UTF_8);
        undecodable(arguments).ifPresent(text -> {
            err.println("skycube: this is not UTF-8, or the system lacks the locale C.UTF-8: " + text);
            System.exit(CommandFailure.MISCONFIGURED);
        });
        int exitCode = commandLine(arguments).setOut(out).setErr(err).execute(arguments);
        out.flush();
        System.exit(exitCode);
    }

    /** The JVM puts U+FFFD for bytes that it cannot decode, which would make SQL or a file name mean something else. */
    private static Optional<String> undecodable(String[] arguments) {
        Stream<String> paths =
                Stream.of("SKYCUBE_TOPOLOGY", "SKYCUBE_CA").flatMap(name -> Stream.ofNullable(System.getenv(name)));
        return Stream.concat(Stream.of(arguments), paths)
                .filter(text -> text.contains("\uFFFD"))
                .findFirst();
    }

    private static List<String> wordsOf(ServiceLoader.Provider<Subcommand> command) {
        return List.of(command.type().getAnnotation(Command.class).name().split(" "));
    }

    /** Builds only the subcommand that the arguments name, if they name one, so that a node pays for no other. */
    public static CommandLine commandLine(String... arguments) {
        var all = ServiceLoader.load(Subcommand.class).stream().toList();
        var named = all.stream()
                .filter(each -> Collections.indexOfSubList(List.of(arguments), wordsOf(each)) == 0)
                .max(Comparator.comparingInt(each -> wordsOf(each).size()))
                .stream()
                .toList();
        var commandLine = new CommandLine(new Main());
        if (!named.isEmpty() && wordsOf(named.getFirst()).size() == 2) {
            // As a subcommand of the real `site`, `site drain` would need a node's options.
            List<String> words = wordsOf(named.getFirst());
            var command = new CommandLine(named.getFirst().get()).setCommandName(words.getLast());
            commandLine.addSubcommand(words.getFirst(), CommandSpec.create().addSubcommand(words.getLast(), command));
        } else {
            (named.isEmpty() ? all : named).forEach(each -> commandLine.addSubcommand(each.get()));
        }
        return commandLine
                .setExpandAtFiles(named.stream()
                        .anyMatch(each -> Subcommand.WithArgumentFiles.class.isAssignableFrom(each.type())))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((problem, command, _) -> {
                    if (problem instanceof CommandFailure failure) {
                        command.getErr().println("skycube: " + failure.getMessage());
                        return failure.exitCode();
                    }
                    if (problem instanceof TopologyRefusedException) {
                        command.getErr().println("skycube: " + problem.getMessage());
                        return CommandFailure.MISCONFIGURED;
                    }
                    problem.printStackTrace(command.getErr());
                    return CommandFailure.BROKEN;
                });
    }
}
