package skycube.hub.answers.stored;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.Store;

/**
 * Writes {@link Archive}s of the finals that SQL above a plan has given. They are only copies for quick reading: the {@link
 * DerivedResultStore} keeps the results themselves. Any one thread at a time may use it.
 */
public final class DerivedArchiveWriter {
    private final FinalAnswerStore finals;
    private final Archive.Series series;
    private final Supplier<ArchiveDraft> newDraft;
    private final boolean isOfReader;
    private ArchiveDraft draft;

    DerivedArchiveWriter(
            FinalAnswerStore finals, Archive.Series series, boolean isOfReader, Supplier<ArchiveDraft> newDraft) {
        this.isOfReader = isOfReader;
        this.finals = finals;
        this.series = series;
        this.newDraft = newDraft;
        draft = newDraft.get();
    }

    /**
     * Takes the hour's finals, oldest first. One that is larger than an archive is left out.
     *
     * @param rows the answer's values, a portion at a time
     */
    public void add(Answer answer, Supplier<Iterator<List<@Nullable Object[]>>> rows) {
        byte[] heading = FinalStorageFormat.beginHeading(
                        answer.rows().count(),
                        0,
                        isOfReader
                                ? ReaderArchiveHeadings.entriesOf(answer)
                                : DrainedSiteEntries.addTo(answer.sites(), answer.drained()))
                .toArray();
        if (!draft.offer(answer.window(), heading, rows.get())) {
            flush();
            if (!draft.offer(answer.window(), heading, rows.get())) {
                flush();
            }
        }
    }

    /** It stores nothing if one of the finals has been deleted meanwhile, or another thread was quicker. */
    public void flush() {
        ArchiveDraft full = draft;
        draft = newDraft.get();
        if (full.headings().isEmpty()) {
            return;
        }
        full.build();
        synchronized (finals.expiry()) {
            if (full.headings().keySet().stream().allMatch(this::isDue)) {
                var changes = new ArrayList<Store.Change>();
                full.store(series, finals.archives(), finals.siteLists(), changes);
                finals.expiry().write(series.hour(), changes);
            }
        }
    }

    private boolean isDue(Span window) {
        return (isOfReader ? finals.derived().readers().has(series.plan(), window) : finals.has(series.plan(), window))
                && finals.archives().with(series, window).isEmpty();
    }
}
