package skycube.site.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.FileOperations;
import skycube.cube.Now;
import skycube.site.log.state.SiteSettings;
import skycube.wire.SettingHistory;

/**
 * Asks the site for the settings in which this node's topology differs from the one that the node last ran with. So an
 * unchanged file asks for nothing, and neither does any file on an emptied folder, nor a value that the site's
 * {@link SettingHistory} shows to be outdated. A request that the site has not
 * committed when the node stops is made again at its next start. One thread polls.
 *
 * <pre>
 * version:1 SiteSettings historyCount checksum:4     the file of the last run; version 2, and CRC-32C of all before it
 * </pre>
 */
final class SettingsChangeRequester {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsChangeRequester.class);
    private static final int VERSION = 2;
    private static final long RETRY_MILLIS = 500;

    private record LastRun(SiteSettings settings, long historyCount) {}

    private final Path file;
    private final SiteSettings own;
    private final LastRun lastRun;
    private final Function<SiteSettings, CompletableFuture<?>> propose;
    private CompletableFuture<?> proposal = CompletableFuture.completedFuture(null);
    private long proposedAt = Now.LONG_AGO;
    private long notedAt = Now.LONG_AGO;
    /** The history's count when nothing was left to ask for. */
    private OptionalLong grantedAt = OptionalLong.empty();

    private boolean isNoted;
    private Optional<SiteSettings> reported = Optional.empty();

    /** @param own the settings in this node's topology */
    SettingsChangeRequester(Path file, SiteSettings own, Function<SiteSettings, CompletableFuture<?>> propose) {
        this.file = file;
        this.own = own;
        this.propose = propose;
        Optional<LastRun> stored = read(file);
        lastRun = stored.orElse(new LastRun(own, 0));
        if (stored.isEmpty()) {
            tryToNote(0);
        }
    }

    /** Call it only while the node has caught up with the log. */
    void poll(SiteSettings inForce, SettingHistory history, Now now) {
        if (grantedAt.isEmpty()) {
            ask(inForce, history, now);
        }
        if (grantedAt.isPresent() && !isNoted && now.since(notedAt) >= RETRY_MILLIS) {
            notedAt = now.elapsed();
            isNoted = tryToNote(grantedAt.getAsLong());
        }
        if (grantedAt.isPresent() && !reported.equals(Optional.of(inForce))) {
            reported = Optional.of(inForce);
            report(inForce);
        }
    }

    private void ask(SiteSettings inForce, SettingHistory history, Now now) {
        List<String> outdated = history.outdated(
                own.byName(),
                lastRun.settings.byName(),
                lastRun.historyCount,
                inForce.byName(),
                own.keepingLessThan(inForce));
        SiteSettings wanted =
                own.differingFrom(lastRun.settings).differingFrom(inForce).without(outdated);
        if (wanted.isEmpty()) {
            grantedAt = OptionalLong.of(history.count());
            if (!outdated.isEmpty()) {
                LOG.warn(
                        "This node's topology is outdated: the site has already replaced its value for {}. An"
                                + " earlier value never shortens a retention; to do so on purpose, give one that"
                                + " the site has not had, such as 1439m for 24h",
                        String.join(" and ", outdated));
            }
        } else if (proposal.isDone() && now.since(proposedAt) >= RETRY_MILLIS) {
            if (proposedAt == Now.LONG_AGO) {
                LOG.info("The topology has changed since this node last ran, so it asks the site for {}", wanted);
            }
            proposal = propose.apply(wanted);
            proposedAt = now.elapsed();
        }
    }

    private void report(SiteSettings inForce) {
        LOG.info("The site's settings are {}", inForce);
        if (!own.equals(inForce)) {
            LOG.warn(
                    "This node's topology differs from the site's settings: it has {}, and the site goes on with {}. A"
                            + " file asks only for what has changed in it since the node last ran. To get its values,"
                            + " restart the node once with the site's, and then with the new ones. A shorter retention"
                            + " must be one that the site has not had",
                    own.differingFrom(inForce),
                    inForce.differingFrom(own));
        }
    }

    /** A full disk must not stop the node here, since a shorter retention is what makes room. */
    private boolean tryToNote(long historyCount) {
        byte[] body = own.write(new ByteWriter().oneByte(VERSION))
                .varint(historyCount)
                .toArray();
        try {
            FileOperations.makeFolder(requireNonNull(file.toAbsolutePath().getParent()));
            FileOperations.replace(
                    file,
                    ByteBuffer.allocate(body.length + 4)
                            .put(body)
                            .putInt(FileOperations.checksum(body, 0, body.length))
                            .array());
            return true;
        } catch (IOException e) {
            LOG.debug("Cannot write {} yet: {}", file, e.toString());
            return false;
        }
    }

    private static Optional<LastRun> read(Path file) {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            byte[] bytes = Files.readAllBytes(file);
            int end = bytes.length - 4;
            if (end < 1
                    || bytes[0] != VERSION
                    || ByteBuffer.wrap(bytes).getInt(end) != FileOperations.checksum(bytes, 0, end)) {
                throw new IOException("expected version " + VERSION + " and a checksum that fits");
            }
            var in = new ByteReader(Arrays.copyOfRange(bytes, 1, end));
            return Optional.of(new LastRun(SiteSettings.INITIAL.with(SiteSettings.read(in)), in.varint()));
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so this node's topology asks for no change: {}", file, e.toString());
            return Optional.empty();
        }
    }
}
