package skycube.app.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Failure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.app.security.Secrets;
import skycube.app.security.Tokens;
import skycube.app.topology.Setting;
import skycube.app.topology.Topology;

@Command(
        name = "token",
        synopsisSubcommandLabel = "COMMAND",
        description =
                "Give operators tokens of their own, and revoke them. A node follows its secrets folder within a second.")
public final class TokenCommand implements Subcommand {
    @Option(
            names = "--topology",
            paramLabel = "FILE",
            defaultValue = "${env:SKYCUBE_TOPOLOGY}",
            scope = CommandLine.ScopeType.INHERIT,
            description = "The cluster's topology (default: $SKYCUBE_TOPOLOGY).")
    private @Nullable Path topology;

    @Mixin
    private Terminal terminal = new Terminal();

    @Command(description = "Make a token for that operator, and print it.")
    void add(@Parameters(paramLabel = "NAME") String name) {
        Path file = fileOf(name);
        if (Files.exists(file)) {
            throw new Failure(Failure.REFUSED, name + " has a token already, in " + file);
        }
        String token = Tokens.generate();
        Secrets.write(file, token + "\n");
        terminal.print(Json.object().put("name", name).put("token", token), _ -> token);
        terminal.remark("Copy " + file + " to each node that has a secrets folder of its own.");
    }

    @Command(description = "List the operators who have tokens.")
    void list() {
        Tokens.operators(secrets()).forEach(name -> terminal.print(Json.object().put("name", name), _ -> name));
    }

    @Command(description = "Revoke that operator's token. Their queries stay.")
    void rm(@Parameters(paramLabel = "NAME") String name) throws IOException {
        if (!Files.deleteIfExists(fileOf(name))) {
            throw new Failure(Failure.REFUSED, name + " has no token");
        }
        terminal.remark(
                "Revoked. Delete operators/" + name + ".token from every other copy of the secrets folder too.");
    }

    private Path fileOf(String name) {
        if (name.equals(Tokens.ADMINISTRATOR)) {
            throw new Failure("that name stands for operator.token; choose another");
        }
        try {
            return Tokens.fileOf(secrets(), Setting.checkName(name));
        } catch (IllegalArgumentException e) {
            throw new Failure(String.valueOf(e.getMessage()));
        }
    }

    private Secrets secrets() {
        if (topology == null) {
            throw new Failure("say where the secrets are, with --topology FILE");
        }
        return new Secrets(Topology.load(topology).secrets());
    }
}
