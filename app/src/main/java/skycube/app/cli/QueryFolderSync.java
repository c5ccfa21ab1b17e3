package skycube.app.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import skycube.app.CommandFailure;
import skycube.app.http.Json;
import skycube.app.queries.QuerySettings;
import skycube.app.topology.ConfigValueReader;
import skycube.outer.ReaderScope;

/** Brings the standing queries in line with a folder of definitions. It compares them with one list, and asks the hub only about those that differ. */
record QueryFolderSync(FailoverClient hubs, Terminal terminal, boolean isDryRun) {
    private static final Pattern SOURCE = Pattern.compile("(?i)\\banswers\"?\\s*\\.\\s*(\"[^\"]+\"|\\w+)");

    /** Requests that are under way together share their rounds to the sites, and a site with many queries takes up to half a second for one. */
    private static final int MOST_AT_ONCE = 512;

    private static final int STEPS_PER_REQUEST = 4;

    private enum Outcome {
        ADDED,
        REPLACED,
        UNCHANGED,
        DIFFERS,
        REMOVED
    }

    private record File(JsonNode json, QuerySettings settings) {}

    /** @param json the file's, or for a removal the listed query */
    private record Step(String name, Outcome outcome, JsonNode json) {
        boolean isPut() {
            return outcome == Outcome.ADDED || outcome == Outcome.REPLACED;
        }
    }

    /**
     * Returns the exit code. Nothing is changed unless every file is valid, and the hub would take each of them on its own.
     * Files that fit one by one may not fit together, which only adding them shows.
     */
    int apply(Path folder, boolean replace, boolean prune) {
        System.setProperty("http.maxConnections", Integer.toString(MOST_AT_ONCE));
        SortedMap<String, File> files = DefinitionFolder.read(folder, "query", QueryFolderSync::readFile);
        var listed = new TreeMap<String, JsonNode>();
        // A file counts as unchanged only if a quorum has its query.
        hubs.get("/v1/queries?confirmed=" + !isDryRun)
                .get("queries")
                .forEach(query -> listed.put(query.get("name").asText(), query));
        JsonNode status = hubs.get("/v1/status");
        String me = status.path("you").asText();
        var steps = new TreeMap<String, Step>();
        files.forEach((name, file) -> {
            Outcome outcome = listed.get(name) instanceof JsonNode query
                    ? compare(file.settings, me, query, replace)
                    : Outcome.ADDED;
            String owner = listed.get(name) instanceof JsonNode query ? ownerOf(query) : me;
            if (outcome == Outcome.REPLACED
                    && !owner.equals(me)
                    && !status.path("role").asText().equals("admin")) {
                throw new CommandFailure(
                        CommandFailure.REFUSED,
                        "%s was not replaced, since it belongs to %s; only that token or operator.token may change it"
                                .formatted(name, owner));
            }
            steps.put(name, new Step(name, outcome, file.json));
        });
        var removals = new ArrayList<Step>();
        listed.forEach((name, query) -> {
            // While NAME differs from its file, NAME~ID stays: it may be the query that the file describes.
            boolean mayBeMeant =
                    steps.get(name.split("~", 2)[0]) instanceof Step step && step.outcome == Outcome.DIFFERS;
            if (prune && ownerOf(query).equals(me) && !files.containsKey(name) && !mayBeMeant) {
                removals.add(new Step(name, Outcome.REMOVED, query));
            }
        });
        List<List<Step>> waves = sourcesFirst(steps.values());
        for (List<Step> wave : waves) {
            boolean canCheck = !isDryRun || wave == waves.getFirst();
            inBulk(
                    "Checked",
                    wave.stream().filter(step -> canCheck && step.isPut()).toList(),
                    this::check,
                    _ -> {});
            inBulk("Applied", wave, this::carryOut, this::report);
        }
        sourcesFirst(removals).reversed().forEach(wave -> inBulk("Removed", wave, this::carryOut, this::report));
        boolean anyDiffers = steps.values().stream().anyMatch(step -> step.outcome == Outcome.DIFFERS);
        if (anyDiffers) {
            terminal.remark(
                    "Some files differ from the queries of their names. --replace would replace those, and keep their answers.");
        }
        steps.values().stream()
                .filter(step -> step.outcome == Outcome.UNCHANGED
                        && listed.get(step.name) instanceof JsonNode query
                        && query.path("has_outdated_lookup").asBoolean())
                .forEach(step -> terminal.remark(step.name
                        + " keeps an older version of a lookup. Any edit of its file gives it the present one."));
        if (isDryRun) {
            terminal.remark("This was a dry run, so nothing was changed.");
        }
        return anyDiffers ? CommandFailure.REFUSED : 0;
    }

    /** A query that reads {@code answers.NAME} comes in a later wave than a change of NAME, and can be checked only then. A cycle is left to the hub to refuse. */
    private static List<List<Step>> sourcesFirst(Collection<Step> steps) {
        var waves = new ArrayList<List<Step>>();
        for (List<Step> left = List.copyOf(steps); !left.isEmpty(); ) {
            Set<String> changing = left.stream()
                    .filter(step -> step.isPut() || step.outcome == Outcome.REMOVED)
                    .map(step -> step.name.toLowerCase(Locale.ROOT))
                    .collect(Collectors.toSet());
            Map<Boolean, List<Step>> byWaiting = left.stream()
                    .collect(Collectors.partitioningBy(step -> SOURCE.matcher(
                                    step.json.get("sql").asText())
                            .results()
                            .anyMatch(source -> changing.contains(
                                    source.group(1).replace("\"", "").toLowerCase(Locale.ROOT)))));
            List<Step> ready = byWaiting.getOrDefault(false, List.of());
            waves.add(ready.isEmpty() ? left : ready);
            left = ready.isEmpty() ? List.of() : byWaiting.getOrDefault(true, List.of());
        }
        return waves;
    }

    private static String ownerOf(JsonNode query) {
        return query.get("owner").asText();
    }

    private static Outcome compare(QuerySettings wanted, String me, JsonNode query, boolean replace) {
        ObjectNode definition = Json.object();
        for (String key : QuerySettings.KEYS) {
            definition.set(key, query.get(key));
        }
        if (wanted.since().orElse(Long.MAX_VALUE) < query.get("from").asLong() && replace) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    query.get("name").asText() + DefinitionFolder.SUFFIX + ": " + QuerySettings.NO_EARLIER_WINDOWS);
        }
        wanted.since().stream()
                .filter(since -> since >= query.get("from").asLong())
                .forEach(since -> definition.put("since", since));
        boolean isSame = ReaderScope.readAlike(me, ownerOf(query))
                && wanted.equals(QuerySettings.read(ConfigValueReader.root(definition)));
        if (isSame && !(replace && query.path("has_undecided_replacement").asBoolean())) {
            return Outcome.UNCHANGED;
        }
        return replace ? Outcome.REPLACED : Outcome.DIFFERS;
    }

    /** @param then gets the results in the order of the steps */
    private void inBulk(String verb, List<Step> steps, UnaryOperator<Step> work, Consumer<Step> then) {
        var done = new AtomicInteger();
        try (var _ = new ProgressTicker(terminal, () -> "%s %,d of %,d".formatted(verb, done.get(), steps.size()))) {
            steps.stream()
                    .gather(Gatherers.mapConcurrent(
                            Math.clamp(steps.size() / STEPS_PER_REQUEST, 1, MOST_AT_ONCE), work))
                    .forEach(then.andThen(_ -> done.incrementAndGet()));
        }
    }

    private Step check(Step step) {
        try {
            SqlErrorFormatter.pointingInto(step.json.get("sql").asText(), () -> put(step, true));
            return step;
        } catch (CommandFailure e) {
            throw new CommandFailure(
                    e.exitCode(),
                    "%s%s: %s was not %s: %s"
                            .formatted(step.name, DefinitionFolder.SUFFIX, step.name, textOf(step), e.getMessage()));
        }
    }

    /** A connection is used again only once its reply has been read. */
    private JsonNode put(Step step, boolean onlyChecks) {
        String parameters = "?replace=" + (step.outcome == Outcome.REPLACED) + "&dry_run=" + onlyChecks;
        return hubs.send("PUT", FailoverClient.queryPath(step.name) + parameters, step.json)
                .json();
    }

    private Step carryOut(Step step) {
        try {
            if (!isDryRun && step.isPut()) {
                var _ = put(step, false);
            } else if (!isDryRun && step.outcome == Outcome.REMOVED) {
                hubs.deleteQuery(step.json);
            }
            return step;
        } catch (FailoverClient.Refusal refusal) {
            throw new CommandFailure(
                    CommandFailure.REFUSED,
                    "%s was not %s: %s".formatted(step.name, textOf(step), refusal.getMessage()));
        }
    }

    private static File readFile(ConfigValueReader document) {
        document.allowing(QuerySettings.KEYS);
        // To the API a null means no rule, which is not what somebody who wrote the key has in mind.
        document.get("alert")
                .require(!document.value().path("alert").isNull(), "is empty; write {} for a rule without settings");
        return new File(document.value(), QuerySettings.read(document));
    }

    private static String textOf(Step step) {
        return step.outcome.name().toLowerCase(Locale.ROOT);
    }

    private void report(Step step) {
        terminal.printOutcome(step.name, textOf(step));
    }
}
