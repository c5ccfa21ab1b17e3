package skycube.site;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Records are damaged on every node, and an operator has accepted their loss. Waiting for them is of no use. */
public final class LostRecordsException extends UncheckedIOException {
    public LostRecordsException(IOException cause) {
        super("no node has a sound copy of some records, and their loss was accepted", cause);
    }
}
