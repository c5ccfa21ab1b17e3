package skycube.outer.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.WindowSeries;
import skycube.cube.columns.KeyFilter;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.outer.UnansweredException;
import skycube.outer.cut.QueryCutter;
import skycube.outer.cut.TableName;
import skycube.outer.cut.WindowTimeTests;
import skycube.wire.QueryDefinition;

/** Reads some windows of one definition of a source, as a question reads {@code answers.NAME}. A window that has expired or failed is noted, and is no error. */
final class SourceScan implements AnswersScan.Listener, AutoCloseable {
    /** @param unlisted see {@link AnswersLayout#unlistedRowOf} */
    record InexactWindow(@Nullable Object[] unlisted, boolean hasUnlisted) {}

    private final AnswersLayout layout;
    private final AnswersScan scan;
    private final SourceReader.HubState state;
    private final List<InexactWindow> inexact = new ArrayList<>();
    private WindowsSummary summary = WindowsSummary.NO_WINDOWS;
    private long digest;

    SourceScan(
            HubThreadCaller hub,
            StandingAnswerService standing,
            ScanMemory memory,
            DefinitionPeriod period,
            SourceReader.HubState state) {
        this.state = state;
        QueryDefinition source = period.definition();
        layout = new AnswersLayout(standing.cutOf(source).columns());
        var use = new QueryCutter.TableUse(
                new TableName(AnswersTable.SCHEMA, source.name()),
                new AnswersTable(
                        hub, standing, state.histories().of(source.queryId()), List.of(period), _ -> Optional.empty()),
                OptionalLong.empty(),
                OptionalLong.empty(),
                "true",
                KeyFilter.ALL,
                false,
                WindowTimeTests.NONE);
        scan = new AnswersScan(hub, standing, source, layout, use, memory, this, Optional.empty());
    }

    /** Finds those windows that start before {@code to}. */
    void find(WindowSeries windows, long to, long until) throws InterruptedException {
        scan.find(windows, to, until, state.time(), state.limit());
        scan.blocks()
                .stored()
                .forEach(finals -> summary = summary.plus(WindowsSummary.of(finals.sum(), state.endedBy())));
        digest += Digest.of(windows + " " + to);
    }

    AnswersScan rows() {
        return scan;
    }

    WindowsSummary summary() {
        return summary;
    }

    List<InexactWindow> inexact() {
        return inexact;
    }

    /** Two scans with equal digests have equal rows. */
    long digest() {
        return digest;
    }

    @Override
    public void onAnswer(Answer answer) {
        summary = summary.plus(WindowsSummary.of(answer, state.endedBy()));
        digest += answer.isFinal() ? 0 : Digest.of(answer.revision() + answer.exact());
        if (!answer.exact()) {
            inexact.add(new InexactWindow(layout.unlistedRowOf(answer), answer.unlisted() != null));
        }
    }

    @Override
    public boolean readsHeldWindows() {
        return true;
    }

    @Override
    public void onExpired(UnansweredException expiry) {
        summary = summary.plus(WindowsSummary.EXPIRED);
        digest++;
    }

    @Override
    public void onFailed(UnansweredException failure) {
        summary = summary.plus(WindowsSummary.failed(failure));
        digest++;
    }

    @Override
    public void close() {
        scan.close();
    }
}
