package skycube.wire;

import static skycube.wire.MessageFormat.format;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.SessionMessage.Arrived;
import skycube.wire.SessionMessage.ElapsedTime;
import skycube.wire.SessionMessage.Hello;
import skycube.wire.SessionMessage.Nodes;
import skycube.wire.SessionMessage.OtherHub;
import skycube.wire.SessionMessage.Padding;
import skycube.wire.SessionMessage.PaddingHeard;
import skycube.wire.SessionMessage.Pulse;
import skycube.wire.SessionMessage.Refused;

/** The bytes of each {@link SessionMessage}. */
final class SessionMessageFormats {
    static final int NODES = 230;
    private static final int MAX_NODES = 3;

    static final List<MessageFormat<?>> ALL = List.of(
            format(0, Hello.class, SessionMessageFormats::writeHello, SessionMessageFormats::readHello),
            format(1, Pulse.class, (_, _) -> {}, _ -> new Pulse()),
            format(16, Refused.class, (m, out) -> out.text(m.reason()), in -> new Refused(in.text())),
            format(34, ElapsedTime.class, (m, out) -> out.signed(m.millis()), in -> new ElapsedTime(in.signed())),
            format(35, Padding.class, (m, out) -> out.bytes(m.bytes()), in -> new Padding(in.bytes()))
                    .fromSiteUpTo(Integer.MAX_VALUE),
            format(36, PaddingHeard.class, (_, _) -> {}, _ -> new PaddingHeard()),
            format(37, Arrived.class, SessionMessageFormats::writeArrived, SessionMessageFormats::readArrived),
            format(72, OtherHub.class, (m, out) -> out.flag(m.isReached()), in -> new OtherHub(in.flag())),
            format(
                    NODES,
                    Nodes.class,
                    (m, out) -> out.list(m.answering(), node -> node.write(out)).list(m.silent(), out::text),
                    in -> new Nodes(in.list(MAX_NODES, () -> NodeInfo.read(in)), in.list(MAX_NODES, in::text))));

    private SessionMessageFormats() {}

    private static void writeArrived(Arrived arrived, ByteWriter out) {
        out.varint(arrived.count())
                .list(arrived.waits(), wait -> out.varint(wait.millis()).varint(wait.doubtMillis()));
    }

    private static Arrived readArrived(ByteReader in) {
        return new Arrived(
                in.varint(),
                in.list(() -> new SessionMessage.Wait(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE))));
    }

    private static void writeHello(Hello hello, ByteWriter out) {
        out.varint(hello.versions().newest())
                .varint(hello.versions().oldest())
                .text(hello.sender())
                .varint(hello.term())
                .fixed(hello.catalogDigest())
                .fixed(hello.fleetDigest())
                .flag(hello.reachesOtherHub());
    }

    private static Hello readHello(ByteReader in) {
        int newest = in.below(Integer.MAX_VALUE);
        // The releases that are too old to talk to named only one version.
        int oldest = newest < FormatVersions.LINK.oldest() ? newest : in.below(Integer.MAX_VALUE);
        var versions = new FormatVersions(oldest, newest);
        var _ = FormatVersions.LINK.agreeWith(versions);
        return new Hello(in.text(), in.varint(), in.fixed(), in.fixed(), in.flag(), versions);
    }
}
