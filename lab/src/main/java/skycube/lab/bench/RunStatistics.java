package skycube.lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import skycube.app.topology.Topology;
import skycube.cube.Span;
import skycube.lab.audit.Findings;
import skycube.lab.audit.FreshnessAudit;
import skycube.lab.client.Fault;
import skycube.lab.light.FrameTimes;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;

/**
 * What a run's files say about bytes, time, CPU and memory. A kB is 1,000 bytes of TCP payload, both ways, with TLS.
 */
public final class RunStatistics {
    private final SortedMap<String, NavigableMap<Long, MeterReading>> meters;
    private final List<Receipt> receipts;
    private final List<String> hubs;
    private final List<String> sites;
    private final List<Fault> faults;
    private final Span steady;
    private final Span span;
    private final FreshnessAudit timing;
    private final PhaseTable phases;

    public RunStatistics(Topology topology, WorkloadOptions workload, long startMillis, Path folder, Findings findings)
            throws IOException {
        meters = MeterReading.readAll(folder);
        SortedMap<String, List<Receipt>> receiptsBySite = ReceiptFile.readAll(folder);
        receipts = receiptsBySite.values().stream().flatMap(List::stream).toList();
        hubs = topology.layout().hubs();
        sites = topology.sites().stream().map(Topology.Site::name).toList();
        faults = workload.faults(topology);
        span = workload.span(startMillis);
        steady = workload.steadySpan(startMillis);
        timing = FreshnessAudit.of(folder, faults, startMillis, findings);
        phases = new PhaseTable(
                timing.times(), workload.lightSites(topology), receiptsBySite, FrameTimes.readAll(folder), span);
        Stream.concat(hubs.stream(), sites.stream())
                .filter(member -> readings(member).ceilingKey(span.end()) == null)
                .forEach(member -> findings.violation("not-measured", member + " has no meter to the end of the run"));
        receipts.stream()
                .filter(receipt -> receipt.late() > 0)
                .forEach(receipt -> findings.violation("punctual", receipt.toString()));
    }

    public double kilobytesPerSiteMinute() {
        return perSiteMinute(sites, MeterReading::linkBytes);
    }

    public void print(PrintStream out) {
        long lastMillis =
                receipts.stream().mapToLong(Receipt::savedMillis).max().orElse(span.end());
        line(
                out,
                "records/s, all sites",
                receipts.stream().mapToLong(Receipt::saved).sum() * 1e3 / (lastMillis - span.start()));
        line(out, "wide-area kB per site-minute", kilobytesPerSiteMinute());
        line(
                out,
                "  at the median site",
                sites.stream()
                        .mapToDouble(site -> sites.size() * perSiteMinute(List.of(site), MeterReading::linkBytes))
                        .sorted()
                        .toArray()[sites.size() / 2]);
        line(out, "hub-link kB per site-minute", perSiteMinute(hubs, MeterReading::linkBytes));
        timing.print(out);

        line(
                out,
                "cores, busier hub",
                hubs.stream()
                        .mapToDouble(hub -> growth(List.of(hub), MeterReading::cpuMillis) / steady.length())
                        .max()
                        .orElse(0));

        line(out, "resident MB, larger hub", peakMegabytes(hubs));
        // Light sites have no processes and no records to measure.
        if (growth(sites, MeterReading::rawBytes) > 0) {
            FreshnessAudit.print(out, "receipt", Receipt.latencies(receipts));
            line(
                    out,
                    "site CPU s per million records",
                    1e3 * growth(sites, MeterReading::cpuMillis) / growth(sites, MeterReading::records));
            line(out, "resident MB, largest site node", peakMegabytes(sites));
            line(out, "raw NDJSON kB per site-minute", perSiteMinute(sites, MeterReading::rawBytes));
        }
        phases.print(out);
    }

    /**
     * Writes and plots {@code seconds.csv}: the link of the first site that a fault hits, and the worst freshness and
     * bounds of any.
     */
    public void writeSeconds(Path folder) throws IOException {
        String site = sites.stream()
                .filter(any -> faults.stream().anyMatch(fault -> fault.hits(any, false)))
                .findFirst()
                .orElse(sites.getFirst());
        var lines = new ArrayList<>(List.of("second,capacity_kb_per_s,sent_kb_per_s,freshness_s,bound_width_percent"));
        for (MeterReading now : readings(site).tailMap(span.start(), false).values()) {
            MeterReading before =
                    requireNonNull(readings(site).lowerEntry(now.millis())).getValue();
            FreshnessAudit.Second second =
                    timing.seconds().getOrDefault(before.millis() / 1000, new FreshnessAudit.Second(0, 0));
            lines.add(String.format(
                    Locale.ROOT,
                    "%d,%.1f,%.1f,%.2f,%.2f",
                    (before.millis() - span.start()) / 1000,
                    now.capacity() / 1e3,
                    (now.bytesUp() - before.bytesUp()) / 1e3,
                    second.freshnessMillis() / 1e3,
                    second.width() / 1e2));
        }
        Plot.write(List.of(Files.write(folder.resolve("seconds.csv"), lines)), folder.resolve("seconds.svg"));
    }

    public static void line(PrintStream out, String what, double value) {
        out.printf(value >= 100 ? "%-44s %,14.0f%n" : "%-44s %14.2f%n", what, value);
    }

    private double perSiteMinute(List<String> members, ToLongFunction<MeterReading> count) {
        return growth(members, count) / 1e3 / sites.size() / (steady.length() / 60e3);
    }

    private double growth(List<String> members, ToLongFunction<MeterReading> count) {
        return members.stream()
                .map(member -> readings(member).subMap(steady.start(), true, steady.end(), true))
                .filter(readings -> !readings.isEmpty())
                .mapToLong(readings -> count.applyAsLong(readings.lastEntry().getValue())
                        - count.applyAsLong(readings.firstEntry().getValue()))
                .sum();
    }

    private long peakMegabytes(List<String> members) {
        return members.stream()
                .flatMap(member -> readings(member).values().stream())
                .mapToLong(MeterReading::residentMegabytes)
                .max()
                .orElse(0);
    }

    private NavigableMap<Long, MeterReading> readings(String member) {
        return meters.getOrDefault(member, new TreeMap<>());
    }
}
