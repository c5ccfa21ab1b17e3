package skycube.wire;

import static skycube.wire.MessageFormat.format;

import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.wire.PeerMessage.Clock;
import skycube.wire.PeerMessage.DiskLostAt;
import skycube.wire.PeerMessage.LogHeard;
import skycube.wire.PeerMessage.LogsHeard;
import skycube.wire.PeerMessage.PositionHeard;
import skycube.wire.PeerMessage.PositionsHeard;
import skycube.wire.PeerMessage.PresentSince;
import skycube.wire.PeerMessage.Relayed;
import skycube.wire.PeerMessage.RuleJudged;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.PeerMessage.WindowsJudged;

/** The bytes of each {@link PeerMessage}. */
final class PeerMessageFormats {
    static final List<MessageFormat<?>> ALL = List.of(
            format(
                            MessageCodec.RELAYED,
                            Relayed.class,
                            (m, out) -> MessageCodec.write(m.message(), out.text(m.site())),
                            in -> {
                                throw new CorruptException("a relayed message holds another");
                            })
                    .fromSiteUpTo(MessageFormat.MAX_VOTE_BYTES),
            format(
                    11,
                    Taken.class,
                    (m, out) -> out.varint(m.bytes()).varint(m.waitedMillis()),
                    in -> new Taken(in.varint(), in.varint())),
            format(
                    19,
                    LogsHeard.class,
                    (m, out) ->
                            out.list(m.logs(), log -> writeLogHeard(log, out)).flag(m.isLast()),
                    in -> new LogsHeard(in.list(() -> readLogHeard(in)), in.flag())),
            format(
                    27,
                    PositionsHeard.class,
                    (m, out) -> out.list(
                            m.positions(), heard -> out.text(heard.site()).varint(heard.position())),
                    in -> new PositionsHeard(in.list(() -> new PositionHeard(in.text(), in.varint())))),
            format(
                    33,
                    Clock.class,
                    (m, out) -> out.signed(m.time()).flag(m.isBySites()).signed(m.expiredBy()),
                    in -> new Clock(in.signed(), in.flag(), in.signed())),
            format(191, PeerMessage.SiteRates.class, PeerMessage.SiteRates::write, PeerMessage.SiteRates::read),
            format(228, PeerMessage.LinkBytes.class, PeerMessage.LinkBytes::write, PeerMessage.LinkBytes::read),
            format(70, DiskLostAt.class, (m, out) -> out.signed(m.time()), in -> new DiskLostAt(in.signed())),
            format(110, PresentSince.class, (m, out) -> out.signed(m.millis()), in -> new PresentSince(in.signed())),
            format(
                    111,
                    WindowsJudged.class,
                    (m, out) -> out.list(m.lackingSites(), out::text)
                            .list(
                                    m.rules(),
                                    rule -> out.fixed(rule.queryId())
                                            .signed(rule.finalsBefore())
                                            .signed(rule.settledBefore())),
                    in -> new WindowsJudged(
                            in.list(in::text), in.list(() -> new RuleJudged(in.fixed(), in.signed(), in.signed())))));

    private PeerMessageFormats() {}

    private static void writeLogHeard(LogHeard log, ByteWriter out) {
        log.history().write(out.text(log.site()).varint(log.position()).fixed(log.lossEpoch()));
    }

    private static LogHeard readLogHeard(ByteReader in) {
        String site = in.text();
        long position = in.varint();
        long lossEpoch = in.fixed();
        return new LogHeard(site, LogHistory.read(in), position, lossEpoch);
    }
}
