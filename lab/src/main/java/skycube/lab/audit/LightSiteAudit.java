package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import skycube.cube.Span;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.traffic.QueryMixGenerator;

/**
 * Checks as many answers of a run with light sites as fit into some time, and counts the rest. A third of the time each goes to open answers, to the finals of the headline queries, and to other finals in a random order.
 */
public final class LightSiteAudit {
    private final LightSiteRecords truth;
    private final Findings findings;
    private final long stepMillis;

    private record Answer(RegisteredQuery query, Span window) {}

    public LightSiteAudit(LightSiteRecords truth, Duration time, Findings findings) {
        this.truth = truth;
        this.findings = findings;
        stepMillis = time.toMillis() / 3;
    }

    /** Checks the open answers that the recording in that folder has kept, if all of their windows' traffic is audited. */
    public void checkSamples(Path folder, Span traffic, Span audited) throws IOException, SQLException {
        List<RecordedOpenAnswer> samples = RecordedOpenAnswer.readAll(folder.resolve(RecordingEntry.FILE_NAME));
        samples.removeIf(sample -> Math.max(sample.window().start(), traffic.start()) < audited.start()
                || Math.min(sample.window().end(), traffic.end()) > audited.end());
        Collections.shuffle(samples, new Random(0));
        long endMillis = System.currentTimeMillis() + stepMillis;
        for (RecordedOpenAnswer sample : samples) {
            if (System.currentTimeMillis() < endMillis) {
                new AnswerChecker(truth.seenBy(sample.query().sql()), findings)
                        .checkOpen(sample.query(), sample.answer());
            } else {
                findings.count("open answers left for lack of time", 1);
            }
        }
    }

    /** The first page of a headline query's final is checked however late it is. */
    public void checkFinals(FinalsReader finals, List<RegisteredQuery> queries, Span span)
            throws IOException, SQLException, InterruptedException {
        long endMillis = System.currentTimeMillis() + stepMillis;
        var others = new ArrayList<Answer>();
        for (RegisteredQuery query : queries) {
            boolean isHeadline = QueryMixGenerator.HEADLINE.stream()
                    .anyMatch(any -> any.name().equals(query.name()));
            for (Span window : query.windowsWithin(span)) {
                if (isHeadline) {
                    checkFinal(finals, query, window, endMillis);
                } else {
                    others.add(new Answer(query, window));
                }
            }
        }
        Collections.shuffle(others, new Random(span.start()));
        endMillis = System.currentTimeMillis() + stepMillis;
        for (Answer answer : others) {
            if (System.currentTimeMillis() < endMillis) {
                checkFinal(finals, answer.query(), answer.window(), endMillis);
            } else {
                findings.count("final answers left for lack of time", 1);
            }
        }
    }

    private void checkFinal(FinalsReader finals, RegisteredQuery query, Span window, long endMillis)
            throws IOException, SQLException, InterruptedException {
        List<FinalRowsReader> hubs = finals.open(query, window);
        if (hubs.isEmpty()) {
            return;
        }
        try (ScratchDatabase.Rows rows =
                truth.seenBy(query.sql()).open(SelectClauses.parse(query.sql()), Oracle.within(window))) {
            for (int page = 0; page == 0 || System.currentTimeMillis() < endMillis; page++) {
                List<JsonNode> expected = rows.next(FinalRowsReader.PAGE_ROWS);
                String label = "%s@%d, page %d".formatted(query.name(), window.start(), page);
                if (!allContinueWith(expected, hubs, label) || expected.size() < FinalRowsReader.PAGE_ROWS) {
                    findings.count(AnswerChecker.FINALS_CHECKED, 1);
                    return;
                }
            }
        }
        findings.count("final answers checked in part", 1);
    }

    private boolean allContinueWith(List<JsonNode> expected, List<FinalRowsReader> hubs, String label)
            throws IOException, InterruptedException {
        findings.count("final rows checked", expected.size());
        for (FinalRowsReader hub : hubs) {
            Optional<String> difference = ValueComparison.difference(expected, hub.next(FinalRowsReader.PAGE_ROWS));
            if (difference.isPresent()) {
                findings.violation("final-wrong", label + " at " + hub.hub() + ": " + difference.get());
                return false;
            }
        }
        return true;
    }
}
