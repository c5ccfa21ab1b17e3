package skycube.hub.answers.finals;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.wire.pages.SortedPage;

/** A share of the work on a large final answer. Tasks run side by side, and their outputs are stored in their order. */
interface LargeFinalTask {
    /**
     * @param parts the answer's next rows
     * @param sortedRun rows that must be merged with the other such runs in a second pass
     * @param next the tasks that take this one's place
     */
    record Output(List<FinalStorageFormat.Part> parts, List<SortedPage> sortedRun, List<LargeFinalTask> next) {}

    /** Does a few milliseconds of its work. Empty until it has an output. */
    Optional<Output> advance();

    /** A task that only finds out which tasks there are. */
    static LargeFinalTask planning(Supplier<List<LargeFinalTask>> tasks) {
        return () -> Optional.of(new Output(List.of(), List.of(), tasks.get()));
    }
}
