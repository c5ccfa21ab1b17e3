package skycube.site.log;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import skycube.cube.Schema;
import skycube.site.PaneCopySource;
import skycube.site.RollUpCopySource;
import skycube.site.SiteLog;
import skycube.site.log.port.NodeTls;
import skycube.site.log.port.PeerDialer;
import skycube.site.log.state.SiteSettings;

/**
 * What one node needs to take part in its site's log.
 *
 * @param node this node's name, one of the members'
 * @param members the site's three nodes; this one listens at its own address
 * @param folder the log's own, under the node's data folder; it is made if it is missing
 * @param trust admits the nodes of this site and nobody else; it is asked about certificates only, never addresses
 * @param settings those in this node's topology. The site's own are in its log: see {@link SettingsChangeRequester}.
 * @param neededFrom the oldest time that a standing query still needs, from which on records or retained totals stay: {@code
 *     Long.MAX_VALUE} if none needs any, 0 while that is not known. Asked at the leader only, from any thread.
 * @param rolledUpBefore the time before which this node has the long-term roll-up on its disk. Records expire only once
 *     two nodes have. Asked from any thread.
 * @param retainedBefore likewise for the retained totals, without which records that a hub needs do not expire
 * @param panes this node's, for the others to copy
 * @param rollUp likewise
 * @param onFatal told once, from any thread, that the node cannot go on safely; it should end the process
 */
public record LogConfig(
        String node,
        List<Member> members,
        Path folder,
        Schema schema,
        X509KeyManager keys,
        X509TrustManager trust,
        SiteSettings settings,
        LongSupplier neededFrom,
        LongSupplier rolledUpBefore,
        LongSupplier retainedBefore,
        SiteLog.Listener listener,
        PaneCopySource panes,
        RollUpCopySource rollUp,
        Consumer<Throwable> onFatal) {
    /** A node, and the address of its log port. */
    public record Member(String name, String host, int port) {
        public PeerDialer dialer(NodeTls tls) {
            return new PeerDialer(tls, name, host, port);
        }
    }

    public LogConfig {
        members = List.copyOf(members);
        List<String> names = members.stream().map(Member::name).distinct().toList();
        if (members.size() != 3 || names.size() != 3 || !names.contains(node)) {
            throw new IllegalArgumentException("expected three nodes, one of them " + node + ", found " + names);
        }
    }

    Path raftFolder() {
        return folder.resolve("raft");
    }

    Path checkpointFile() {
        return checkpointFileIn(folder);
    }

    public static Path checkpointFileIn(Path logFolder) {
        return logFolder.resolve("checkpoint");
    }

    Member self() {
        return members.stream()
                .filter(member -> member.name().equals(node))
                .findFirst()
                .orElseThrow();
    }

    List<Member> others() {
        return members.stream().filter(member -> !member.name().equals(node)).toList();
    }
}
