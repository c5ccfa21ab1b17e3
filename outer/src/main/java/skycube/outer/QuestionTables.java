package skycube.outer;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import skycube.duckdb.BlockTable;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.hub.model.Answer;
import skycube.outer.cut.QueryCutter;

/** The tables that one question reads besides the records. Answers are scanned in place, and all others are loaded. */
final class QuestionTables implements AutoCloseable {
    /** One busy core scans and groups ten times as many. */
    private static final long SCANNED_ROWS_PER_MILLI = 400;

    private final List<QueryCutter.TableUse> uses = new ArrayList<>();
    private final List<Table> loaded = new ArrayList<>();
    private final List<WindowTable.Scan> scans = new ArrayList<>();
    private final List<BlockTable> scanned = new ArrayList<>();

    void add(QueryCutter.TableUse use, OneTimeQuestion question, ScanLimit limit) throws InterruptedException {
        OptionalLong from =
                LongStream.concat(use.from().stream(), question.from().stream()).max();
        OptionalLong to =
                LongStream.concat(use.to().stream(), question.to().stream()).min();
        uses.add(use);
        if (use.table() instanceof WindowTable windows) {
            scans.add(windows.scan(use, from, to, limit));
            scanned.add(scans.getLast().table());
        } else {
            loaded.add(use.table().asTable(use.name(), from, to));
        }
    }

    boolean areLarge() {
        return scanned.stream().anyMatch(table -> table.rows() > DuckDbPool.Limits.ROWS_OF_ONE_THREAD);
    }

    /** How much longer than others the question may take. */
    long millisToScan() {
        return scans.stream().mapToLong(WindowTable.Scan::rowsToRead).sum() / SCANNED_ROWS_PER_MILLI;
    }

    void giveTo(DuckDbSession session) {
        scans.forEach(scan -> scan.requireNoneExpired(session));
        loaded.forEach(session::load);
        scanned.forEach(session::offer);
    }

    /** That answer, which was computed from these tables, with what they cover and lack. */
    Answer withTheirCoverage(Answer computed, DuckDbSession session) {
        Answer answer = computed;
        for (WindowTable.Scan scan : scans) {
            answer = scan.coverage(session).addedTo(answer);
        }
        boolean areFinal = uses.stream().allMatch(use -> use.table().isFinal())
                && scans.stream().allMatch(WindowTable.Scan::isFinal);
        return areFinal ? answer : answer.notFinal();
    }

    @Override
    public void close() {
        scans.forEach(WindowTable.Scan::close);
    }
}
