package skycube.app.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.app.http.Json;
import skycube.app.security.SecretsFolder;
import skycube.app.security.TokenFile;
import skycube.app.security.TokenGrant;
import skycube.app.security.Tokens;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.Shares;
import skycube.app.topology.Topology;
import skycube.sql.RowLevelAccessFilter;
import skycube.sql.SqlException;

@Command(
        name = "token",
        synopsisSubcommandLabel = "COMMAND",
        description =
                "Give operators, customers and producers tokens of their own, and revoke them. A node follows its secrets folder within a second.")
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

    @Command(description = "Make a token with that name, and print it.")
    void add(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            defaultValue = "write",
                            description = "read, write (the default), admin or ingest.")
                    TokenGrant.Role role,
            @Option(
                            names = "--where",
                            paramLabel = "CONDITION",
                            description =
                                    "Show it only the records that meet this condition, and only its own queries.")
                    Optional<String> where,
            @Option(
                            names = "--lookups",
                            paramLabel = "LOOKUP",
                            split = ",",
                            description = "With --where, the lookups that it may read (default: none).")
                    @Nullable
                    List<String> lookups,
            @Option(
                            names = "--sites",
                            paramLabel = "SITE",
                            split = ",",
                            description = "For the role ingest, the sites that take it (default: all).")
                    @Nullable
                    List<String> sites,
            @Option(
                            names = "--tolerate-missing",
                            paramLabel = "SHARE",
                            defaultValue = "0",
                            description =
                                    "At the PostgreSQL port, answer without sites that had at most this share of the records, such as 0.05.")
                    String tolerance,
            @Mixin QuotaOptions limits) {
        Path file = fileOf(name);
        if (Files.exists(file)) {
            throw new CommandFailure(CommandFailure.REFUSED, name + " has a token already, in " + file);
        }
        String token = Tokens.generate();
        try {
            var grant = new TokenGrant(
                    name,
                    role,
                    where,
                    requireNonNullElse(lookups, List.of()),
                    requireNonNullElse(sites, List.of()),
                    limits.quota(),
                    Shares.tolerance(tolerance));
            requireFitsTopology(grant);
            SecretsFolder.write(file, new TokenFile(token, grant).text());
        } catch (SqlException e) {
            throw new CommandFailure("--where: " + e.getMessage());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        }
        terminal.print(Json.object().put("name", name).put("token", token), _ -> token);
        terminal.remark("Copy " + file + " to each node that has a secrets folder of its own.");
    }

    @Command(description = "List the named tokens, and what each may do.")
    void list() {
        for (TokenFile file : Tokens.named(secrets())) {
            ObjectNode grant = TokenFile.describe(file.grant());
            String name = file.grant().name();
            terminal.print(
                    Json.object().put("name", name).<ObjectNode>setAll(grant),
                    _ -> file.isUsual() ? name : name + " " + grant);
        }
    }

    @Command(description = "Revoke that token. Its queries stay.")
    void rm(@Parameters(paramLabel = "NAME") String name) throws IOException {
        if (!Files.deleteIfExists(fileOf(name))) {
            throw new CommandFailure(CommandFailure.REFUSED, name + " has no token");
        }
        terminal.remark(
                "Revoked. Delete operators/" + name + ".token from every other copy of the secrets folder too.");
    }

    private Path fileOf(String name) {
        if (name.equals(Tokens.ADMINISTRATOR)) {
            throw new CommandFailure("that name stands for operator.token; choose another");
        }
        try {
            return Tokens.fileOf(secrets(), ConfigValueReader.checkName(name));
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        }
    }

    private void requireFitsTopology(TokenGrant grant) {
        Topology cluster = topology();
        grant.where().ifPresent(condition -> RowLevelAccessFilter.of(cluster.schema(), condition));
        for (String name : grant.sites()) {
            if (cluster.sites().stream().noneMatch(site -> site.name().equals(name))) {
                throw new CommandFailure("--sites: the topology has no site named " + name);
            }
        }
    }

    private SecretsFolder secrets() {
        return new SecretsFolder(topology().secrets());
    }

    private Topology topology() {
        if (topology == null) {
            throw new CommandFailure("say where the secrets are, with --topology FILE");
        }
        return Topology.load(topology);
    }
}
