package skycube.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** The messages that the two hubs use to relay for sites, and to tell each other what they have heard. {@link PeerMessageFormats} has their bytes. */
public sealed interface PeerMessage extends Message {
    /** Between hubs: a message of a site, or one for it. */
    record Relayed(String site, Message message) implements PeerMessage {}

    /** Between hubs: how many bytes of this session have been dealt with, and how long ago the last of them came. */
    record Taken(long bytes, long waitedMillis) implements PeerMessage {}

    /** Between hubs: the sender has judged its alert rules without a break since then. The greatest long takes that back. */
    record PresentSince(long millis) implements PeerMessage {}

    /** Between hubs: the sender has judged these rules' windows, and its Alertmanagers have taken the pages. */
    record WindowsJudged(List<String> lackingSites, List<RuleJudged> rules) implements PeerMessage {}

    /**
     * @param finalsBefore the windows that start before this time were judged on their final answers
     * @param settledBefore those that start before this one were judged on all that any but the message's lacking sites have
     */
    record RuleJudged(long queryId, long finalsBefore, long settledBefore) {}

    /**
     * Between hubs: how far the sender has heard each site's log, so that a hub which has heard less refuses a restored log
     * too. It lists every site when a session begins, and later those whose history has changed.
     *
     * @param isLast false if the list goes on in the next message
     */
    record LogsHeard(List<LogHeard> logs, boolean isLast) implements PeerMessage {}

    /** @param lossEpoch names the site's newest accepted loss that the sender has acted on, or is 0 */
    record LogHeard(String site, LogHistory history, long position, long lossEpoch) {}

    /** Between hubs: the sender has heard more of logs whose histories it has already sent on this session. */
    record PositionsHeard(List<PositionHeard> positions) implements PeerMessage {}

    record PositionHeard(String site, long position) {}

    /**
     * Between hubs, when a session begins and every few seconds: the sender's time, for a hub that has heard no site.
     *
     * @param isBySites false if it is only the sender's own clock
     * @param expiredBy the finals of windows that ended by this time may have been deleted, and must not be made again
     */
    record Clock(long time, boolean isBySites, long expiredBy) implements PeerMessage {}

    /**
     * Between hubs: the newest rates that the sender knows of those sites.
     *
     * @param fleetThen if they have stopped reporting, each site's records an hour at that time. Otherwise it is empty
     */
    record SiteRates(Map<String, FlowMessage.RecordRate> rates, Map<String, Long> fleetThen) implements PeerMessage {
        public void write(ByteWriter out) {
            out.list(new TreeMap<>(rates).entrySet(), site -> site.getValue().write(out.text(site.getKey())));
            out.list(
                    new TreeMap<>(fleetThen).entrySet(),
                    site -> out.text(site.getKey()).varint(site.getValue()));
        }

        public static SiteRates read(ByteReader in) {
            return new SiteRates(bySite(in, () -> FlowMessage.RecordRate.read(in)), bySite(in, in::varint));
        }

        private static <T> Map<String, T> bySite(ByteReader in, Supplier<T> reader) {
            var values = new HashMap<String, T>();
            for (int left = in.count(); left > 0; left--) {
                values.put(in.text(), reader.get());
            }
            return values;
        }
    }

    /** Between hubs: when the sender last went on with a disk that may have been empty or old, or the least long. */
    record DiskLostAt(long time) implements PeerMessage {}

    /** By view, the bytes of the orders and tails that have crossed between that site and the sender since it last told. */
    record LinkBytes(String site, SortedMap<Long, Long> byView) implements PeerMessage {
        void write(ByteWriter out) {
            out.text(site)
                    .list(byView.entrySet(), view -> out.fixed(view.getKey()).varint(view.getValue()));
        }

        static LinkBytes read(ByteReader in) {
            var message = new LinkBytes(in.text(), new TreeMap<>());
            for (int left = in.count(); left > 0; left--) {
                message.byView.put(in.fixed(), in.varint());
            }
            return message;
        }
    }
}
