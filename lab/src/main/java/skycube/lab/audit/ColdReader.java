package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.wire.ClusterLayout;

/**
 * Samples the queries that nobody follows at one hub. It reads each once, in a random order, and does not wait for one
 * read before it begins the next.
 */
final class ColdReader {
    private static final long PAUSE_MILLIS = 250;
    private static final int PAGE_ROWS = 100;

    /** A read takes the windows that reach back this far too, since only those can show a batch that is overdue. */
    private static final long REACH_MILLIS = FreshnessAudit.PROMISE_MILLIS + 1_000;

    /** Of so many reads, one is kept for the audit. */
    private static final int READS_PER_SAMPLE = 10;

    interface Sink {
        void add(RecordingEntry entry) throws IOException;
    }

    private final NodeHttpClient hub;
    private final RecordingEntry.Begun run;
    private final List<ClusterLayout.Site> sites;
    private final Sink recording;

    ColdReader(NodeHttpClient hub, RecordingEntry.Begun run, List<ClusterLayout.Site> sites, Sink recording) {
        this.hub = hub;
        this.run = run;
        this.sites = sites;
        this.recording = recording;
    }

    void readDuring(Span span) throws IOException, InterruptedException {
        var numbers = new ArrayList<>(IntStream.range(0, run.unfollowed().size())
                .mapToObj(other -> run.queries().size() + other)
                .toList());
        Collections.shuffle(numbers, new Random(hub.name().hashCode()));
        try (var reads = new Tasks()) {
            for (int turn = 1; turn * PAUSE_MILLIS < span.length() && !numbers.isEmpty(); turn++) {
                int number = numbers.get(turn % numbers.size());
                boolean isSample = turn % READS_PER_SAMPLE == 0;
                Wait.until(span.start() + turn * PAUSE_MILLIS);
                reads.start(() -> read(number, span, isSample));
            }
            reads.join();
        }
    }

    private void read(int number, Span traffic, boolean isSample) throws IOException, InterruptedException {
        RegisteredQuery query = run.query(number);
        var summarizer = new AnswerSummarizer(run.hubs().indexOf(hub.name()), number, query, sites);
        long askedMillis = System.currentTimeMillis();
        long oldest = Math.max(traffic.start(), askedMillis - REACH_MILLIS);
        var answers = new ArrayList<RecordingEntry.Seen>();
        for (Span window : query.windowsWithin(
                new Span(oldest - oldest % query.slideMillis(), askedMillis + query.windowMillis()))) {
            JsonNode answer;
            try {
                answer = hub.read(query.path(window.start(), PAGE_ROWS));
            } catch (IOException hubIsDownOrBusy) {
                recording.add(new RecordingEntry.ColdReadFailed(askedMillis));
                return;
            }
            answers.add(summarizer.of(answer, System.currentTimeMillis()));
            if (isSample && answers.size() == 1) {
                recording.add(new RecordingEntry.Sample(number, answer));
            }
        }
        if (!answers.isEmpty()) {
            recording.add(new RecordingEntry.ColdRead(askedMillis, answers));
        }
    }
}
