package skycube.lab.sim.year;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.cube.BatchBuilder;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.sim.judge.LoggedRequest;
import skycube.lab.sim.world.FileBackedSite;
import skycube.site.SiteLog;

/** Sends the sites their records, and keeps each one, so that any answer can be worked out again. */
final class Traffic {
    private static final int RECORDS_IN_BATCH = 20;
    private static final int DOMAINS = 40;
    private static final List<Integer> STATUSES = List.of(200, 200, 200, 404, 503);

    private final SplittableRandom random = new SplittableRandom(2);
    private final NavigableMap<Long, List<LoggedRequest>> byTime = new TreeMap<>();
    private final Map<String, Long> writtenOffFrom = new HashMap<>();
    private long batches;

    /** Each batch comes from a producer with a new name, which the site must forget in time. */
    void send(FileBackedSite site, long time) {
        var builder = new BatchBuilder(Schema.CDN);
        for (int record = 0; record < RECORDS_IN_BATCH; record++) {
            var hit = new LoggedRequest(
                    time,
                    site.entry().place(),
                    "d" + random.nextInt(DOMAINS) + ".example.com",
                    "example.com",
                    "/a/b",
                    "/a",
                    STATUSES.get(random.nextInt(STATUSES.size())),
                    random.nextInt(1_000_000),
                    random.nextInt(500));
            builder.add(time, hit.domain(), hit.path(), hit.status(), hit.bytes(), hit.latency());
            byTime.computeIfAbsent(time, _ -> new ArrayList<>()).add(hit);
        }
        SiteLog.Outcome outcome = site.save(new SiteLog.Sender("edge-" + batches++, 1, 0), builder.build());
        if (!(outcome instanceof SiteLog.Receipt receipt && receipt.late() == 0)) {
            throw new CheckFailedException(site.entry().name() + " answered a batch with " + outcome);
        }
    }

    void onWrittenOff(String site, long from) {
        writtenOffFrom.put(site, from);
    }

    /** The records that count in that window. */
    Stream<LoggedRequest> in(Span window) {
        return byTime.subMap(window.start(), window.end()).values().stream()
                .flatMap(List::stream)
                .filter(hit ->
                        window.end() <= writtenOffFrom.getOrDefault(hit.place().site(), Long.MAX_VALUE));
    }

    long firstTimeFrom(long time) {
        return byTime.tailMap(time, true).firstKey();
    }
}
