package skycube.lab.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import skycube.lab.client.NodeHttpClient;

/** The records that the sites have saved in a span, and what a board must show of them, worked out without any SQL. */
record RawRecords(List<JsonNode> all) {
    static RawRecords of(Stage stage, long from, long to) throws IOException, InterruptedException {
        var all = new ArrayList<JsonNode>();
        for (String site : stage.cluster.clients().siteNames()) {
            NodeHttpClient node = stage.cluster.clients().node(site + "-1");
            try (var export = node.open("/v1/records?from=%d&to=%d".formatted(from, to))) {
                for (String line :
                        new String(export.readAllBytes(), UTF_8).lines().toList()) {
                    all.add(((ObjectNode) NodeHttpClient.JSON.readTree(line)).put("site", site));
                }
            }
        }
        return new RawRecords(all);
    }

    RawRecords where(Predicate<JsonNode> test) {
        return new RawRecords(all.stream().filter(test).toList());
    }

    Map<String, RawRecords> by(String column) {
        return all.stream()
                .collect(Collectors.groupingBy(
                        record -> record.get(column).asText(),
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), RawRecords::new)));
    }

    double count() {
        return all.size();
    }

    double errorRate() {
        return where(record -> record.get("status").asInt() >= 500).count() / count();
    }

    double volume() {
        return all.stream().mapToLong(record -> record.get("bytes").asLong()).sum();
    }

    double p99() {
        long[] sorted = all.stream()
                .mapToLong(record -> record.get("latency_us").asLong())
                .sorted()
                .toArray();
        return sorted[Math.ceilDiv(99 * sorted.length, 100) - 1];
    }

    /** The step of a chart by site that begins then has that value of each site with records in it, and no other. */
    void checkStep(Browser browser, String panel, long start, ToDoubleFunction<RawRecords> value) {
        Map<String, RawRecords> bySite = where(
                        record -> record.get("booked").asLong() / Stage.WINDOW_MILLIS == start / Stage.WINDOW_MILLIS)
                .by("site");
        Map<String, Double> shown = browser.texts("#%s-window-%d".formatted(panel, start))
                .getFirst()
                .lines()
                .skip(1)
                .map(line -> line.split(":? "))
                .collect(Collectors.toMap(words -> words[0], words -> number(words[1])));
        assertThat(shown).as("%s at %d", panel, start).containsOnlyKeys(bySite.keySet());
        bySite.forEach((site, records) -> assertThat(shown.get(site))
                .as("%s of %s at %d", panel, site, start)
                .isCloseTo(value.applyAsDouble(records), within(1e-9)));
    }

    static double number(String shown) {
        return Double.parseDouble(shown.replace(",", ""));
    }
}
