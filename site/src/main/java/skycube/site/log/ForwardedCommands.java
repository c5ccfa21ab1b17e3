package skycube.site.log;

import java.util.Optional;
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

    /** Says why the command must not enter the log, if it must not. */
    static Optional<String> refusal(Schema schema, byte[] command) {
        try {
            return switch (CommandCodec.decode(schema, command)) {
                case Command.Save save -> {
                    // The cube unpacks a column only when a view reads it, which is after the batch has its receipt.
                    var _ = BatchCodec.decode(schema, save.encoded());
                    yield Optional.empty();
                }
                case Command.Remember _, Command.ChangeLease _ -> Optional.empty();
                case Command other ->
                    Optional.of("only the leader itself proposes a "
                            + other.getClass().getSimpleName());
            };
        } catch (RuntimeException e) {
            return Optional.of("the leader cannot read what this node forwarded; check that both run the same release: "
                    + e.getMessage());
        }
    }
}
