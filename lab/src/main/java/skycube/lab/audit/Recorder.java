package skycube.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import skycube.cube.Span;
import skycube.lab.client.Clients;
import skycube.lab.client.CompressedLineFile;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.wire.ClusterLayout;

/**
 * Follows queries at every hub, through the hubs' restarts, and records when each answer came and what it covered. Rows
 * would make a recording too large, so it checks the rules that need them as it goes, and keeps only samples.
 */
public final class Recorder implements AutoCloseable {
    private static final int PAGE_ROWS = 100;
    private static final int SAMPLE_ROWS = 2_000;
    private static final int TIMED_PAGE_ROWS = 1_000;
    private static final long TIMED_PAGE_PAUSE_MILLIS = 200;
    /** A hub sends a heartbeat every few seconds. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    private static final long RECONNECT_MILLIS = 250;

    private final List<NodeHttpClient> hubs;
    private final List<RegisteredQuery> queries;
    private final List<ClusterLayout.Site> sites;
    private final RecordingEntry.Begun begun;
    private final CompressedLineFile file;
    private final Tasks tasks = new Tasks();
    private final Map<String, Integer> finalHashes = new ConcurrentHashMap<>();
    private final Map<RecordingEntry.State, RecordingEntry.Seen> newest = new ConcurrentHashMap<>();

    /** @param sampleEvery how often to fetch an open answer and keep it */
    public Recorder(Clients clients, List<RegisteredQuery> queries, Duration sampleEvery, Path folder)
            throws IOException {
        this(clients, queries, List.of(), sampleEvery, folder);
    }

    /** @param unfollowed are only read, once {@link #readColdDuring} says when */
    public Recorder(
            Clients clients,
            List<RegisteredQuery> queries,
            List<RegisteredQuery> unfollowed,
            Duration sampleEvery,
            Path folder)
            throws IOException {
        this.queries = queries;
        hubs = clients.hubs();
        sites = clients.topology().layout().sites();
        file = new CompressedLineFile(folder.resolve(RecordingEntry.FILE_NAME));
        begun = new RecordingEntry.Begun(clients.hubNames(), queries, unfollowed, clients.siteNames());
        add(begun);
        for (int hub = 0; hub < hubs.size(); hub++) {
            for (int query = 0; query < queries.size(); query++) {
                tasks.start(new Follower(hub, query)::follow);
            }
        }
        tasks.start(() -> sample(sampleEvery));
        hubs.forEach(hub -> tasks.start(() -> timePages(hub)));
    }

    /** Returns at once. */
    public void readColdDuring(Span traffic) {
        hubs.forEach(hub -> tasks.start(() -> new ColdReader(hub, begun, sites, this::add).readDuring(traffic)));
    }

    @Override
    public void close() throws IOException {
        try (file) {
            tasks.close();
            add(new RecordingEntry.Ended(System.currentTimeMillis()));
        }
    }

    private void add(RecordingEntry event) throws IOException {
        file.add(NodeHttpClient.JSON.writeValueAsString(event));
    }

    private void sample(Duration every) throws IOException, InterruptedException {
        for (int turn = 0; ; turn++) {
            Thread.sleep(every);
            // Degraded answers have more ways to be wrong, so they get two turns in three.
            RecordingEntry.Seen seen = turn % 3 == 0 ? null : newest.remove(RecordingEntry.State.DEGRADED);
            seen = seen == null ? newest.remove(RecordingEntry.State.EXACT) : seen;
            if (seen != null) {
                JsonNode answer;
                try {
                    answer = hubs.get(seen.hub()).read(queries.get(seen.query()).path(seen.start(), SAMPLE_ROWS));
                } catch (IOException hubIsDown) {
                    continue;
                }
                add(new RecordingEntry.Sample(seen.query(), answer));
            }
        }
    }

    /** Asks for the newest window of each query in turn, as an operator who opens it would. */
    private void timePages(NodeHttpClient hub) throws IOException, InterruptedException {
        for (int turn = 0; !queries.isEmpty(); turn++) {
            Thread.sleep(TIMED_PAGE_PAUSE_MILLIS);
            RegisteredQuery query = queries.get(turn % queries.size());
            long millis = System.currentTimeMillis();
            try (InputStream page = hub.open(query.path(millis - millis % query.slideMillis(), TIMED_PAGE_ROWS))) {
                page.readAllBytes();
            } catch (IOException downOrBeforeItsFirstWindow) {
                continue;
            }
            add(new RecordingEntry.Paged(System.currentTimeMillis() - millis));
        }
    }

    /** One query's stream at one hub. */
    private final class Follower {
        private final int hub;
        private final RegisteredQuery query;
        private final SelectClauses select;
        private final AnswerSummarizer summarizer;

        private final Map<Long, JsonNode> open = new HashMap<>();
        private final Set<Long> finalStarts = new HashSet<>();
        private long oldestOpenMillis;

        Follower(int hub, int number) {
            this.hub = hub;
            query = queries.get(number);
            select = SelectClauses.parse(query.sql());
            summarizer = new AnswerSummarizer(hub, number, query, sites);
            oldestOpenMillis = query.fromMillis();
        }

        void follow() throws InterruptedException {
            while (true) {
                String path =
                        "/v1/queries/%s/stream?limit=%d&from=%d".formatted(query.name(), PAGE_ROWS, oldestOpenMillis);
                try (var lines =
                        new BufferedReader(new InputStreamReader(hubs.get(hub).follow(path, LONGEST_SILENCE), UTF_8))) {
                    for (String line; (line = lines.readLine()) != null; ) {
                        if (line.startsWith("data:")) {
                            onAnswer(
                                    System.currentTimeMillis(),
                                    NodeHttpClient.JSON.readTree(line.substring("data:".length())));
                        }
                    }
                } catch (IOException hubIsDown) {
                    // What that costs shows as staleness.
                }
                Thread.sleep(RECONNECT_MILLIS);
            }
        }

        private void onAnswer(long millis, JsonNode answer) throws IOException {
            long start = answer.at("/window/start").asLong();
            String label = query.name() + "@" + start;
            RecordingEntry.Seen seen = summarizer.of(answer, millis);
            add(seen);
            newest.put(seen.state(), seen);
            JsonNode before = open.put(start, answer);
            Optional<String> regress =
                    before == null ? Optional.empty() : NoRegressionCheck.check(select, before, answer);
            if (regress.isPresent()) {
                add(new RecordingEntry.Broken(
                        "no-regress", label + " at " + hubs.get(hub).name() + ": " + regress.get()));
            }
            if (seen.state() == RecordingEntry.State.FINAL) {
                onFinal(label, seen, answer);
            } else if (start < oldestOpenMillis || finalStarts.contains(start)) {
                add(new RecordingEntry.Broken(
                        "final-changed",
                        label + " is no longer final at " + hubs.get(hub).name()));
            }
        }

        private void onFinal(String label, RecordingEntry.Seen seen, JsonNode answer) throws IOException {
            int hash = Objects.hash(answer.path("rows"), answer.path("row_count"), Arrays.hashCode(seen.through()));
            if (finalHashes.computeIfAbsent(label, _ -> hash) != hash) {
                add(new RecordingEntry.Broken("final-changed", label + " is now " + answer));
            }
            open.remove(seen.start());
            finalStarts.add(seen.start());
            while (finalStarts.remove(oldestOpenMillis)) {
                oldestOpenMillis += query.slideMillis();
            }
        }
    }
}
