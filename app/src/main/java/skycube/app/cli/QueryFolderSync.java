package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.app.topology.ConfigValueReader;
import skycube.app.topology.YamlFile;

/** Brings the standing queries in line with a folder of definitions. */
record QueryFolderSync(FailoverClient hubs, Terminal terminal) {
    private static final String SUFFIX = ".yaml";

    /** Each PUT waits for a quorum of the sites, so a large folder has several under way: one for this many files. */
    private static final int FILES_PER_REQUEST = 10;

    private static final int MOST_AT_ONCE = 512;

    /** @param rival the other query that has the name, if there is one */
    private record Put(
            String name,
            JsonNode definition,
            boolean isNew,
            @Nullable JsonNode rival) {}

    /**
     * Returns the exit code. Nothing is changed unless every file is valid, and the hub would take each of them on its own.
     * Files that fit one by one may not fit together, which only adding them shows.
     */
    int apply(Path folder, boolean replace, boolean prune) {
        SortedMap<String, JsonNode> wanted = read(folder);
        requireAcceptable(wanted, replace);
        var differing = new HashSet<String>();
        int atOnce = Math.clamp(wanted.size() / FILES_PER_REQUEST, 1, MOST_AT_ONCE);
        wanted.entrySet().stream()
                .gather(Gatherers.mapConcurrent(atOnce, file -> put(file.getKey(), file.getValue())))
                .forEach(put -> {
                    if (!finish(put, replace)) {
                        differing.add(put.name);
                    }
                });
        if (prune) {
            prune(wanted.keySet(), differing);
        }
        if (!differing.isEmpty()) {
            terminal.remark(
                    "Some files differ from the queries of their names. --replace would replace those, and lose their answers.");
        }
        return differing.isEmpty() ? 0 : CommandFailure.REFUSED;
    }

    private void requireAcceptable(SortedMap<String, JsonNode> wanted, boolean replace) {
        var owners = new HashMap<String, String>();
        hubs.get("/v1/queries")
                .path("queries")
                .forEach(query -> owners.put(
                        query.get("name").asText(), query.get("owner").asText()));
        JsonNode status = hubs.get("/v1/status");
        String me = status.path("you").asText();
        wanted.forEach((name, definition) -> {
            String owner = owners.get(name);
            if (owner == null) {
                requireRoom(name + " was not added, since the catalog has no room for it", definition);
            } else if (replace && differs(name, definition)) {
                if (!me.equals(owner) && !status.path("role").asText().equals("admin")) {
                    throw new CommandFailure(
                            CommandFailure.REFUSED,
                            "%s was not replaced, since it belongs to %s; only that token or operator.token may delete it"
                                    .formatted(name, owner));
                }
                requireRoomBesideOld(name, definition);
            }
        });
    }

    /** Only for a name that is taken, since the hub then compares the definitions and changes nothing. */
    private boolean differs(String name, JsonNode definition) {
        try {
            hubs.send("PUT", FailoverClient.queryPath(name), definition).json();
            return false;
        } catch (FailoverClient.Refusal refusal) {
            if (refusal.status != 409) {
                throw refusal;
            }
            return true;
        }
    }

    private String bearer() {
        return hubs.get("/v1/status").path("you").asText();
    }

    /** While NAME differs from its file, NAME~ID stays: it may be the query that the file describes. */
    private void prune(Set<String> wanted, Set<String> differing) {
        String me = bearer();
        for (JsonNode query : hubs.get("/v1/queries").get("queries")) {
            String name = query.get("name").asText();
            if (query.get("owner").asText().equals(me)
                    && !wanted.contains(name)
                    && !differing.contains(name.split("~", 2)[0])) {
                hubs.deleteQuery(query);
                report(name, "removed");
            }
        }
    }

    private Put put(String name, JsonNode definition) {
        try {
            FailoverClient.Reply reply = hubs.send("PUT", FailoverClient.queryPath(name), definition);
            var _ = reply.json(); // A connection is used again only once its reply has been read.
            return new Put(name, definition, reply.status() == 201, null);
        } catch (FailoverClient.Refusal refusal) {
            if (refusal.status != 409) {
                throw new CommandFailure(CommandFailure.REFUSED, name + " was not added: " + refusal.getMessage());
            }
            return new Put(name, definition, false, refusal.problem.get("existing"));
        }
    }

    /** Returns whether the name then stands for the file's query. */
    private boolean finish(Put put, boolean replace) {
        if (put.rival == null) {
            report(put.name, put.isNew ? "added" : "unchanged");
            return true;
        }
        if (replace) {
            requireRoomBesideOld(put.name, put.definition);
            hubs.deleteQuery(put.rival);
            putAfterDeletion(put.name, put.definition);
        }
        report(put.name, replace ? "replaced" : "differs");
        return replace;
    }

    private void putAfterDeletion(String name, JsonNode definition) {
        try {
            hubs.send("PUT", FailoverClient.queryPath(name), definition);
        } catch (CommandFailure e) {
            terminal.remark(
                    "The old " + name + " is deleted, and the new one may not be added. Apply the folder again.");
            throw e;
        }
    }

    /** The old query and its answers must not be given up for one that the catalog then refuses. */
    private void requireRoomBesideOld(String name, JsonNode definition) {
        requireRoom(
                name + " was not replaced, since the catalog has no room for its new definition beside the old one",
                definition);
    }

    private void requireRoom(String complaint, JsonNode definition) {
        JsonNode reason = hubs.send("POST", "/v1/explain", definition).json().path("no_room");
        if (reason.isTextual()) {
            throw new CommandFailure(
                    CommandFailure.REFUSED, "%s: %s. Delete queries first".formatted(complaint, reason.asText()));
        }
    }

    private SortedMap<String, JsonNode> read(Path folder) {
        String[] misnamed = folder.toFile().list((_, file) -> file.matches("(?i).*\\.ya?ml") && !file.endsWith(SUFFIX));
        if (misnamed != null && misnamed.length > 0) {
            throw new CommandFailure(
                    misnamed[0] + " would be passed over, and its query pruned; end its name with " + SUFFIX);
        }
        String[] files =
                Objects.requireNonNullElse(folder.toFile().list((_, file) -> file.endsWith(SUFFIX)), new String[0]);
        if (files.length == 0) {
            throw new CommandFailure(folder + " holds no " + SUFFIX + " files");
        }
        var definitions = new TreeMap<String, JsonNode>();
        for (String file : files) {
            try {
                definitions.put(
                        ConfigValueReader.checkName(file.substring(0, file.length() - SUFFIX.length())),
                        checked(folder.resolve(file)));
            } catch (IOException | IllegalArgumentException e) {
                throw new CommandFailure(file + ": " + e.getMessage());
            } catch (CommandFailure e) {
                throw new CommandFailure(e.exitCode(), file + ": " + e.getMessage());
            }
        }
        return definitions;
    }

    private JsonNode checked(Path file) throws IOException {
        ConfigValueReader document = YamlFile.read(file);
        JsonNode definition = document.value();
        String sql = document.get("sql").text();
        // To the API a null means no rule, which is not what somebody who wrote the key has in mind.
        document.get("alert")
                .require(!definition.path("alert").isNull(), "is empty; write {} for a rule without settings");
        SqlErrorFormatter.pointingInto(
                sql, () -> hubs.send("POST", "/v1/explain", definition).json());
        return definition;
    }

    private void report(String name, String outcome) {
        terminal.print(
                Json.object().put("name", name).put("outcome", outcome), _ -> "%-9s %s".formatted(outcome, name));
    }
}
