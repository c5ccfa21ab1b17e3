package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;
import skycube.app.topology.YamlFile;

@Command(name = "board", description = "Keep the console's boards in files.", synopsisSubcommandLabel = "COMMAND")
public final class BoardCommand implements Subcommand {
    private static final String OWNER = "Whose board it is (default: this token's).";

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Command(description = "List the boards that this token may see.")
    void list() {
        terminal.print(cluster.hubs().get("/v1/boards"), BoardCommand::text);
    }

    @Command(description = "Print a board as a file for `board apply`.")
    void show(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--owner", paramLabel = "NAME", description = OWNER) @Nullable String owner) {
        terminal.print(
                cluster.hubs().get(pathOf(name, owner)),
                board -> YamlFile.textOf(board).stripTrailing());
    }

    @Command(description = "Remove a board.")
    void rm(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--owner", paramLabel = "NAME", description = OWNER) @Nullable String owner) {
        cluster.hubs().send("DELETE", pathOf(name, owner), null);
        terminal.printOutcome(name, "removed");
    }

    @Command(
            description =
                    "Add or replace the boards of a folder, each in a file NAME.yaml. If any is invalid, nothing changes.")
    void apply(
            @Parameters(paramLabel = "FOLDER") Path folder,
            @Option(names = "--prune", description = "Remove this token's boards that have no file.") boolean prune) {
        FailoverClient hubs = cluster.hubs();
        SortedMap<String, JsonNode> wanted = DefinitionFolder.read(
                folder,
                "board",
                file -> hubs.send("POST", "/v1/check-board", file.value()).json());
        Set<String> own = ownBoards(hubs);
        wanted.forEach((name, board) -> {
            // It is put even if this hub has the same, since only that shows that no other hub has taken a newer one.
            boolean isSame = own.contains(name) && hubs.get(pathOf(name, null)).equals(board);
            hubs.send("PUT", pathOf(name, null), board).json();
            terminal.printOutcome(name, isSame ? "unchanged" : own.contains(name) ? "replaced" : "added");
        });
        if (prune) {
            own.stream().filter(name -> !wanted.containsKey(name)).forEach(name -> rm(name, null));
        }
    }

    private static Set<String> ownBoards(FailoverClient hubs) {
        JsonNode me = hubs.get("/v1/status").get("you");
        var names = new TreeSet<String>();
        for (JsonNode board : hubs.get("/v1/boards").get("boards")) {
            if (board.get("owner").equals(me)) {
                names.add(board.get("name").asText());
            }
        }
        return names;
    }

    private static String pathOf(String name, @Nullable String owner) {
        return "/v1/boards/" + FailoverClient.encode(name)
                + (owner == null ? "" : "?owner=" + FailoverClient.encode(owner));
    }

    private static String text(JsonNode listing) {
        var rows = new ArrayList<>(List.of(List.of("name", "owner", "changed")));
        for (JsonNode board : listing.get("boards")) {
            rows.add(List.of(
                    board.get("name").asText(), board.get("owner").asText(), Terminal.time(board.get("updated_at"))));
        }
        return rows.size() == 1 ? "There is no board yet." : Terminal.table(rows);
    }
}
