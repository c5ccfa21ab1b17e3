package skycube.app.answers;

import java.io.IOException;
import java.util.List;
import skycube.cube.ByteWriter;
import skycube.sql.Row;

/** One revision's rows in the cursors' folder. It is safe for any thread. */
sealed interface PinnedRowsOnDisk permits RowFiles, PlainRowFile {
    List<Row> page(int offset, int limit);

    /** See {@link Rows#portion}. */
    List<Row> portion(int offset, int limit);

    /** Writes what the next process needs to find the rows. */
    void describe(ByteWriter out);

    /** Syncs the files that {@link #describe} names. */
    void sync() throws IOException;

    /** It is called once, when nobody reads any more. */
    void delete();
}
