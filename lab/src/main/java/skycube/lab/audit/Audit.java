package skycube.lab.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.lab.client.Clients;
import skycube.lab.client.Folders;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.load.Receipt;
import skycube.lab.load.ReceiptFile;
import skycube.wire.ClusterLayout;

/**
 * Audits the final answers of some queries for the windows inside one span.
 *
 * @param patience how long each step waits for them to become final
 * @param scratch where DuckDB may keep about 20 bytes a record meanwhile
 */
public record Audit(
        Clients clients, List<RegisteredQuery> queries, Span span, Duration patience, Path scratch, Findings findings) {
    /**
     * In one step, with the records of all sites brought here.
     *
     * @param folder if it holds receipts or a recording, the records and the sampled answers are checked too
     */
    public void whole(Path folder) throws IOException, SQLException, InterruptedException {
        FinalsReader finals = finals(clients.hubs());
        finals.await(queries, span);
        SortedMap<String, List<Receipt>> receipts = ReceiptFile.readAll(folder);
        try (var truth = new RawRecords(clients.topology().schema(), scratch)) {
            for (String site : clients.siteNames()) {
                fetch(truth, site, Optional.ofNullable(receipts.get(site)));
            }
            var answers = new AnswerChecker(truth, findings);
            finals.read(queries, span, answers::checkFinal);
            if (Files.exists(folder.resolve(RecordingEntry.FILE_NAME))) {
                checkSamples(answers, folder.resolve(RecordingEntry.FILE_NAME), receipts.values());
            }
        }
        requireSome(findings.counted(AnswerChecker.FINALS_CHECKED));
    }

    /**
     * The first of two steps, at a site. It checks the receipts, if the folder has them, and leaves a
     * {@link SiteReduction}.
     */
    public void reduce(String site, Path folder) throws IOException, SQLException, InterruptedException {
        FinalsReader finals = finals(
                List.of(clients.node(clients.topology().site(site).layout().home())));
        finals.await(queries, span);
        Path receipts = folder.resolve(site + ReceiptFile.SUFFIX);
        try (var truth = new RawRecords(clients.topology().schema(), scratch)) {
            fetch(truth, site, Files.exists(receipts) ? Optional.of(ReceiptFile.read(receipts)) : Optional.empty());
            var reduction = new SiteReduction(truth, site);
            finals.readFirstPages(queries, span, reduction::add);
            reduction.write(Files.createDirectories(folder).resolve(site + SiteReduction.SUFFIX));
        }
    }

    /** The hubs' side of the first step. It compares their answers whole, and leaves a {@link ClaimedFinalsFile}. */
    public void claims(Path folder) throws IOException, SQLException, InterruptedException {
        try (var file = new ClaimedFinalsFile(folder.resolve(ClaimedFinalsFile.NAME))) {
            finals(clients.hubs()).read(queries, span, file::add);
        }
    }

    /** The second step, which needs only the files that the first left, anywhere under the folder. */
    public static void merge(Schema schema, Path folder, Path scratch, Findings findings)
            throws IOException, SQLException {
        List<ClaimedFinal> claims = ClaimedFinalsFile.read(Folders.findOne(folder, ClaimedFinalsFile.NAME));
        try (var merger = new ReductionMerger(schema, folder, scratch, findings)) {
            for (ClaimedFinal claim : claims) {
                merger.check(claim);
            }
        }
        if (claims.isEmpty()) {
            findings.violation("nothing-checked", "no final answer was claimed");
        }
    }

    private FinalsReader finals(List<NodeHttpClient> hubs) {
        return new FinalsReader(hubs, patience, findings);
    }

    private void fetch(RawRecords truth, String site, Optional<List<Receipt>> receipts)
            throws IOException, SQLException, InterruptedException {
        ClusterLayout.Site layout = clients.topology().site(site).layout();
        if (layout.existsIn(span)) {
            var existing = new Span(Math.max(span.start(), layout.since()), Math.min(span.end(), layout.until()));
            truth.fetch(layout.place(), clients.nodesOf(site), existing);
            if (receipts.isPresent()) {
                truth.checkReceipts(site, receipts.get(), existing, findings);
            }
        }
    }

    /** A sample can be checked if all of its window that had any traffic lies in the span. */
    private void checkSamples(AnswerChecker answers, Path recording, Collection<List<Receipt>> receipts)
            throws IOException, SQLException {
        List<Receipt> all = receipts.stream().flatMap(List::stream).toList();
        long first = all.stream().mapToLong(Receipt::firstBookedMillis).min().orElse(Long.MIN_VALUE);
        long last = all.stream().mapToLong(Receipt::lastBookedMillis).max().orElse(Long.MAX_VALUE);
        for (RecordedOpenAnswer sample : RecordedOpenAnswer.readAll(recording)) {
            Span window = sample.window();
            if (span.contains(Math.max(window.start(), first)) && span.contains(Math.min(window.end() - 1, last))) {
                answers.checkOpen(sample.query(), sample.answer());
            }
        }
    }

    private void requireSome(long checked) {
        if (checked == 0) {
            findings.violation("nothing-checked", "no final answer lies inside " + span);
        }
    }
}
