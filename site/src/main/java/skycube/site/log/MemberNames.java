package skycube.site.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis writes the names of a site's nodes into its log, so they can never change. The file {@code members} notes them. */
final class MemberNames {
    private static final Logger LOG = LoggerFactory.getLogger(MemberNames.class);

    private MemberNames() {}

    /** @throws skycube.wire.TopologyRefusedException if the folder holds a log of other nodes */
    static void claim(Path folder, List<LogConfig.Member> members) {
        String names = members.stream().map(LogConfig.Member::name).sorted().collect(Collectors.joining(", "));
        try {
            new FolderLabel(folder, "members").claim(names, found -> refusal(names, folder, found));
        } catch (IOException e) {
            // A folder of an earlier release lacks the file, and must start on a full disk all the same.
            LOG.warn("Cannot note the names of the site's nodes in {}: {}", folder, e.toString());
        }
    }

    private static String refusal(String names, Path folder, String found) {
        return ("the topology gives this site the nodes %s, but %s holds a log of %s. Nothing in it was changed. A node's"
                        + " name cannot change: give a new machine the name of the one that it replaces, with its own addresses")
                .formatted(names, folder, found);
    }
}
