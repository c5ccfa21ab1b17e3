package skycube.hub.answers;

import java.util.Optional;
import skycube.sql.Rows;

/** Where the {@link LargeFinalBuilder} gets the rows of a final answer from, a little at a time. One thread at a time calls it. */
interface FinalRows {
    /** Does some of what must come before the first row. The hub's thread must run the result. Empty once all is done. */
    default Optional<Runnable> prepareSome() {
        return Optional.empty();
    }

    /** Gives the writer some more rows. Returns false once it has had them all. */
    boolean writeSome(FinalParts.Writer writer);

    /** Of rows that are in memory already. */
    static FinalRows of(Rows rows) {
        int portionsAtOnce = 8;
        return writer -> writer.add(rows, writer.rows(), portionsAtOnce) < rows.count();
    }
}
