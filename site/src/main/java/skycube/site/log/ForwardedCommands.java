package skycube.site.log;

import java.io.IOException;
import skycube.cube.BatchCodec;
import skycube.cube.Schema;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;

/**
 * Checks what another node asks the leader to propose. A committed entry cannot be skipped, so one that cannot be applied
 * would stop every node at every start.
 */
final class ForwardedCommands {
    private ForwardedCommands() {}

    /** @throws IOException with the reason, if the command must not enter the log */
    static Command decode(Schema schema, byte[] encoded) throws IOException {
        try {
            Command command = CommandCodec.decode(schema, encoded);
            switch (command) {
                case Command.Save save -> {
                    // The cube unpacks a column only when a view reads it, which is after the batch has its receipt.
                    var _ = BatchCodec.decode(schema, save.encoded());
                }
                case Command.Remember _, Command.ChangeLease _ -> {}
                case Command other ->
                    throw new IOException("only the leader itself proposes a "
                            + other.getClass().getSimpleName());
            }
            return command;
        } catch (RuntimeException e) {
            throw new IOException(
                    "the leader cannot read what this node forwarded; check that both run the same release: "
                            + e.getMessage(),
                    e);
        }
    }
}
