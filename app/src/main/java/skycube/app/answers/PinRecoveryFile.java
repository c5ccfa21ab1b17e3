package skycube.app.answers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Schema;
import skycube.outer.OneTimeQuestion;
import skycube.sql.Plan;
import skycube.sql.Rows;
import skycube.sql.SqlException;

/**
 * The file by which the next process finds a pin's revision. It is synced with the rows before the first page is sent, so
 * it outlasts a power cut. Whatever is damaged or missing fails a checksum, and the revision is
 * then gone. Safe for any thread.
 *
 * <pre>
 * file  the body's length and bytes; its CRC32C
 * body  the version, {@value #VERSION}; the pin's id; its {@link AnswerHeading}; where the rows are: 0 and what
 *       {@link RowFiles#describe} says, 1 and the SQL under which the hub stores them, or 2 and what {@link PlainRowFile#describe} says
 * </pre>
 */
final class PinRecoveryFile {
    /** It also stands for the form of keys and totals, and for how a plan makes rows of them. */
    private static final int VERSION = 2;

    private static final int AS_TOTALS = 0;
    private static final int IN_STORE = 1;
    private static final int IN_PLAIN_FILE = 2;

    private static final Logger LOG = LoggerFactory.getLogger(PinRecoveryFile.class);

    sealed interface Content {}

    record Revision(AnswerHeading heading, Rows rows) implements Content {}

    /** A final answer in the hub's store, which this question finds even if its query has been deleted. */
    record StoredFinal(OneTimeQuestion question) implements Content {}

    private final String id;
    private final AnswerHeading heading;
    private final PinnedRows rows;
    private volatile @Nullable BlockFile file;

    PinRecoveryFile(String id, AnswerHeading heading, PinnedRows rows) {
        this.id = id;
        this.heading = heading;
        this.rows = rows;
    }

    /** The revision that an earlier process pinned under that id. It takes all of it into memory. */
    static Optional<Content> redeem(String id, CursorFolder folder, Schema schema) {
        for (Path path : folder.leftovers(id)) {
            try {
                ByteReader in = body(id, Files.readAllBytes(path));
                AnswerHeading heading = AnswerHeading.read(in);
                int place = in.below(3);
                if (place == IN_PLAIN_FILE) {
                    return Optional.of(new Revision(heading, PlainRowFile.described(folder, in)));
                }
                if (place == IN_STORE) {
                    return Optional.of(new StoredFinal(
                            new OneTimeQuestion(in.text(), heading.window(), SqlRequestParser.DEFAULT_TIMEOUT_MILLIS)));
                }
                synchronized (folder.sorting) {
                    return Optional.of(new Revision(heading, RowFiles.described(folder, schema, in)));
                }
            } catch (IOException | UncheckedIOException | CorruptException | SqlException e) {
                LOG.warn("The cursor of {} is lost: {}", path, e.toString());
            }
        }
        return Optional.empty();
    }

    /** Writes and syncs the rows and then itself, unless that has been done. */
    synchronized void writeTo(CursorFolder folder) throws IOException {
        Optional<Plan> stored = rows.storedUnder();
        if (file != null || (stored.isEmpty() && !rows.canBeWritten())) {
            return;
        }
        var out = new ByteWriter().varint(VERSION).text(id);
        heading.write(out);
        if (stored.isPresent()) {
            out.oneByte(IN_STORE).text(stored.get().sql());
        } else {
            PinnedRowsOnDisk files = rows.writeTo(folder);
            files.describe(out.oneByte(files instanceof RowFiles ? AS_TOTALS : IN_PLAIN_FILE));
            files.sync();
        }
        byte[] body = out.toArray();
        BlockFile written = folder.newFile(id);
        try {
            written.append(new ByteWriter()
                    .bytes(body)
                    .signed(BlockFile.checksum(body))
                    .toArray());
            written.sync();
            folder.syncNames();
        } catch (IOException e) {
            written.delete();
            throw e;
        }
        file = written;
    }

    /** Once, when nobody writes it any more. */
    void discard() {
        if (file instanceof BlockFile written) {
            written.delete();
        }
    }

    private static ByteReader body(String id, byte[] bytes) {
        var whole = new ByteReader(bytes);
        byte[] body = whole.bytes();
        var in = new ByteReader(body);
        if (whole.signed() != BlockFile.checksum(body)
                || in.varint() != VERSION
                || !in.text().equals(id)) {
            throw new CorruptException("it is damaged, or of another version");
        }
        return in;
    }
}
