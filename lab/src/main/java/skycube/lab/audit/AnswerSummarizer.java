package skycube.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.lab.client.RegisteredQuery;
import skycube.wire.ClusterLayout;

/** Reduces the answers to one query at one hub to what a recording keeps of them. */
final class AnswerSummarizer {
    private final int hub;
    private final int number;
    private final RegisteredQuery query;
    private final List<ClusterLayout.Site> sites;
    private final boolean filtersPlaces;
    /** Of a ranking or percentiles. The first page of any other listing holds small groups, by their names. */
    private final boolean measuresWidth;

    /** The hub and the query are given by their numbers in the recording. */
    AnswerSummarizer(int hub, int number, RegisteredQuery query, List<ClusterLayout.Site> sites) {
        this.hub = hub;
        this.number = number;
        this.query = query;
        this.sites = sites;
        SelectClauses select = SelectClauses.parse(query.sql());
        filtersPlaces = SelectClauses.namesPlace(select.where());
        measuresWidth =
                select.ranking().isPresent() || select.aggregates().stream().anyMatch(TwoStepAggregate::isPercentile);
    }

    RecordingEntry.Seen of(JsonNode answer, long millis) {
        Span window = query.window(answer.at("/window/start").asLong());
        Set<String> missing =
                answer.path("missing").valueStream().map(JsonNode::asText).collect(Collectors.toSet());
        JsonNode covered = answer.path("sites");
        // A site that an answer forgets is taken as missing, unless there can be a reason to leave it out.
        long[] through = sites.stream()
                .mapToLong(site -> covered.path(site.name())
                        .path("through")
                        .asLong(
                                missing.contains(site.name()) || (!filtersPlaces && site.existsIn(window))
                                        ? RecordingEntry.Seen.MISSING
                                        : RecordingEntry.Seen.RULED_OUT))
                .toArray();
        RecordingEntry.State state = answer.path("final").asBoolean()
                ? RecordingEntry.State.FINAL
                : answer.path("exact").asBoolean() ? RecordingEntry.State.EXACT : RecordingEntry.State.DEGRADED;
        boolean isSealed = missing.isEmpty()
                && covered.valueStream().allMatch(site -> site.path("complete").asBoolean());
        return new RecordingEntry.Seen(
                millis, hub, number, window.start(), state, isSealed, measuresWidth ? width(answer) : 0, through);
    }

    private static int width(JsonNode answer) {
        return (int) Math.round(10_000
                * answer.path("rows")
                        .valueStream()
                        .flatMap(row -> row.path("_bounds").valueStream())
                        .mapToDouble(bounds -> bounds.path(1).isNumber()
                                ? 1
                                        - bounds.path(0).asDouble()
                                                / Math.max(1, bounds.path(1).asDouble())
                                : 1)
                        .max()
                        .orElse(0));
    }
}
