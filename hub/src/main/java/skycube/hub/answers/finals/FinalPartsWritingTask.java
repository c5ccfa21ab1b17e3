package skycube.hub.answers.finals;

import java.util.List;
import java.util.Optional;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.sql.Rows;

/** Cuts rows that come in the answer's order into its parts. */
final class FinalPartsWritingTask implements LargeFinalTask {
    /** Gives rows a few thousand at a time. */
    interface Source {
        /** Returns false once it has given them all. */
        boolean addSomeTo(FinalStorageFormat.Cutter cutter);
    }

    private static final int PORTIONS_AT_ONCE = 8;

    private final Source source;
    private final long outputBytes;
    private final FinalStorageFormat.Cutter cutter = new FinalStorageFormat.Cutter();

    /** @param outputBytes about the most that one output may hold */
    FinalPartsWritingTask(Source source, long outputBytes) {
        this.source = source;
        this.outputBytes = outputBytes;
    }

    /** Makes a task for rows that are in memory already. */
    static FinalPartsWritingTask of(Rows rows, long outputBytes) {
        return new FinalPartsWritingTask(
                cutter -> cutter.add(rows, cutter.rows(), PORTIONS_AT_ONCE) < rows.count(), outputBytes);
    }

    @Override
    public Optional<Output> advance() {
        if (!source.addSomeTo(cutter)) {
            return Optional.of(new Output(cutter.finish(), List.of(), List.of()));
        }
        return cutter.bytes() < outputBytes
                ? Optional.empty()
                : Optional.of(new Output(cutter.take(), List.of(), List.of(this)));
    }
}
