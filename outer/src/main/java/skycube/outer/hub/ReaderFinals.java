package skycube.outer.hub;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.cube.Span;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.ReaderFinalStore;
import skycube.hub.model.Answer;
import skycube.hub.model.ResultStore.Address;
import skycube.outer.OuterRows;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.DerivedCut;

/**
 * Stores and finds the finals of derived queries. Release 0.4.0 put most of them beside a final of the first source, with which they are
 * deleted. Such a one is copied to its own address when it is first looked for, and the {@link ReaderFinalsMaker} looks for all. It is safe for any thread.
 */
record ReaderFinals(DerivedResultStore results) {
    boolean has(CompiledQuery query, Span window) {
        if (results.readers().has(query.fingerprint(), window)) {
            return true;
        }
        Optional<List<byte[]>> old = besideSource(query, window).flatMap(results::get);
        old.ifPresent(blocks -> results.readers().put(query.fingerprint(), window, blocks));
        return old.isPresent();
    }

    Optional<Answer> get(CompiledQuery query, Span window) {
        return Optional.of(ReaderFinalStore.addressOf(query.fingerprint(), window))
                .filter(_ -> has(query, window))
                .flatMap(results::get)
                .map(blocks -> {
                    CutQuery cut = query.cutAt(window.end());
                    return DerivedResultStore.wholeOf(
                            blocks,
                            window,
                            DerivedRevision.ofFinal(window).text(),
                            cut.names(),
                            rows -> OuterRows.ofBlocks(rows, cut));
                });
    }

    /** @param isConfirmed until the fleet has confirmed this release, it also stores what 0.4.0 needs after a rollback */
    void put(CompiledQuery query, Answer answer, OptionalLong keep, boolean isConfirmed) {
        Span window = answer.window();
        List<byte[]> blocks = DerivedResultStore.blocksOfWhole(answer, ((OuterRows) answer.rows()).blocks());
        if (!isConfirmed) {
            besideSource(query, window)
                    .ifPresentOrElse(
                            address -> results.put(address, blocks),
                            () -> keep.ifPresent(millis -> results.hold(
                                    ReaderFinalStore.addressOf(query.fingerprint(), window),
                                    Math.max(window.end(), query.definition().createdAt()) + millis)));
        }
        results.readers().put(query.fingerprint(), window, blocks);
    }

    /** It is empty if the two are kept for different times, in which case 0.4.0 used the query's own address too. */
    private static Optional<Address> besideSource(CompiledQuery query, Span window) {
        DerivedCut.Anchor anchor =
                query.derived().orElseThrow().sources().getFirst().anchor();
        long end = Math.floorDiv(window.end(), anchor.slideMillis()) * anchor.slideMillis();
        long name = ReaderFinalStore.addressOf(query.fingerprint(), window).name();
        return Optional.of(new Address(anchor.plan(), new Span(end - anchor.windowMillis(), end), name))
                .filter(_ -> anchor.keepMillis()
                        == query.definition().options().keepMillis().orElse(0));
    }
}
