package skycube.app.cli;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import skycube.app.Main;
import skycube.app.Subcommand;

@Command(name = "completion", description = "Print a completion script for bash and zsh: source <(skycube completion)")
public final class CompletionCommand implements Subcommand, Runnable {
    @Spec
    private @Nullable CommandSpec command;

    @Override
    public void run() {
        requireNonNull(command).commandLine().getOut().println(AutoComplete.bash("skycube", Main.commandLine()));
    }
}
