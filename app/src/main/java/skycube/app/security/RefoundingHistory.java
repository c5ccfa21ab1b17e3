package skycube.app.security;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.hub.model.Refounding;

/**
 * The clusters that this one was refounded from, and all that was given up on the way. It lies in the {@link TrustFile}, because
 * every node has that:
 *
 * <pre>
 * refounded from cluster 5cbe0002a41f09c3         the oldest first
 * gave up gru from 2027-01-04T17:00:00Z           a site or a hub
 * </pre>
 */
public record RefoundingHistory(List<ClusterId> formerClusters, Refounding givenUp) {
    private static final Pattern FORMER_CLUSTER = Pattern.compile("refounded from cluster ([0-9a-f]{16})");
    private static final Pattern GIVEN_UP = Pattern.compile("gave up (\\S+) from (\\S+)");

    /** @throws IllegalArgumentException if one of its lines is damaged */
    static RefoundingHistory in(String text) {
        var clusters = new ArrayList<ClusterId>();
        var givenUp = new TreeMap<String, Long>();
        for (String line : text.lines().map(String::strip).toList()) {
            if (line.startsWith("refounded ")) {
                clusters.add(new ClusterId(match(FORMER_CLUSTER, line).group(1)));
            } else if (line.startsWith("gave ")) {
                Matcher parts = match(GIVEN_UP, line);
                givenUp.put(parts.group(1), millisOf(parts.group(2)));
            }
        }
        return new RefoundingHistory(List.copyOf(clusters), new Refounding(givenUp));
    }

    public boolean hasGivenUp(String siteOrHub) {
        return givenUp.names().contains(siteOrHub);
    }

    /** The history of the cluster that succeeds that one. A name that was given up before keeps its time. */
    RefoundingHistory after(ClusterId cluster, Collection<String> lost, long from) {
        var times = new TreeMap<>(givenUp.givenUpFrom());
        lost.forEach(name -> times.putIfAbsent(name, from));
        return new RefoundingHistory(
                Stream.concat(formerClusters.stream(), Stream.of(cluster)).toList(), new Refounding(times));
    }

    String text() {
        return Stream.concat(
                        formerClusters.stream().map("refounded from cluster %s\n"::formatted),
                        givenUp.givenUpFrom().entrySet().stream()
                                .map(lost -> "gave up %s from %s\n"
                                        .formatted(lost.getKey(), Instant.ofEpochMilli(lost.getValue()))))
                .collect(joining());
    }

    private static Matcher match(Pattern form, String line) {
        Matcher parts = form.matcher(line);
        if (!parts.matches()) {
            throw new IllegalArgumentException("the line \"" + line + "\" is not as `skycube refound` wrote it");
        }
        return parts;
    }

    private static long millisOf(String time) {
        try {
            return Instant.parse(time).toEpochMilli();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("expected a time, found \"" + time + "\"", e);
        }
    }
}
