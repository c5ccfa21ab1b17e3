package skycube.hub.answers.stored;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import skycube.cube.FlatIterator;
import skycube.cube.Span;
import skycube.hub.answers.stored.FinalStorageFormat.Heading;
import skycube.hub.model.Store;
import skycube.sql.Plan;

/**
 * Moves one plan's single finals of one hour into {@link Archive}s, one in each step. A window stays single if it alone is larger than an
 * archive may be, or if a query has given it up. Any one thread at a time may use it.
 */
final class ArchivingTask {
    private final Store store;
    private final FinalAnswerStore finals;
    private final Plan plan;
    private final long hour;
    private final Deque<Span> windows = new ArrayDeque<>();

    ArchivingTask(Store store, FinalAnswerStore finals, Plan plan, long hour) {
        this.store = store;
        this.finals = finals;
        this.plan = plan;
        this.hour = hour;
        var whole = new TreeSet<>(Comparator.comparingLong(Span::length).thenComparingLong(Span::start));
        var givenUp = new HashSet<Span>();
        store.scan(FinalKeys.ofWindows(hour, plan.fingerprint()), (key, _) -> {
            FinalKeys.WindowKey of = FinalKeys.windowIn(key).orElseThrow();
            if (of.part() == FinalKeys.HEADING) {
                whole.add(of.window());
            } else if (of.part() == FinalKeys.GIVEN_UP) {
                givenUp.add(of.window());
            }
        });
        whole.stream().filter(window -> !givenUp.contains(window)).forEach(windows::add);
    }

    boolean isDone() {
        return windows.isEmpty();
    }

    void step() {
        try {
            archiveNext();
        } catch (ExpiredFinalException _) {
            windows.clear(); // Finals are being deleted. Those that stay are merely slower to read.
        }
    }

    private void archiveNext() {
        ArchiveDraft draft = finals.newDraft(
                plan.outputs().size(),
                IntStream.range(0, plan.outputs().size())
                        .filter(output ->
                                plan.keyOutputs().contains(plan.outputs().get(output)))
                        .boxed()
                        .toList());
        while (!windows.isEmpty() && offer(windows.element(), draft)) {
            windows.remove();
        }
        if (draft.headings().isEmpty()) {
            windows.remove();
        } else {
            draft.build();
            replaceSingles(draft);
        }
    }

    private boolean offer(Span window, ArchiveDraft draft) {
        byte[] stored = ExpiredFinalException.unlessNull(finals.part(plan.fingerprint(), window, FinalKeys.HEADING));
        Heading heading = Heading.read(stored);
        return draft.offer(
                window,
                stored,
                FlatIterator.mapped(
                        IntStream.rangeClosed(1, heading.parts()).iterator(),
                        part -> finals.valuesOf(plan, window, heading, part)));
    }

    /** It is one write, so a crash leaves either form, and nothing has to be synced. It does nothing if a final has been deleted since it was read. */
    private void replaceSingles(ArchiveDraft draft) {
        var changes = new ArrayList<Store.Change>();
        draft.headings()
                .forEach((window, heading) -> IntStream.rangeClosed(0, FinalAnswerStore.partsAfter(heading))
                        .forEach(part ->
                                changes.add(new Store.Remove(FinalKeys.part(plan.fingerprint(), window, part)))));
        synchronized (finals.expiry()) {
            if (draft.headings().entrySet().stream()
                    .allMatch(single -> Arrays.equals(
                            single.getValue(), finals.part(plan.fingerprint(), single.getKey(), FinalKeys.HEADING)))) {
                draft.store(
                        Archive.Series.own(hour, plan.fingerprint()), finals.archives(), finals.siteLists(), changes);
                store.write(changes);
            }
        }
    }
}
