package skycube.wire;

import java.util.List;

/** The messages that open a {@link Session}, keep it alive and measure it. {@link SessionMessageFormats} has their bytes. */
public sealed interface SessionMessage extends Message {
    /**
     * Opens a {@link Session}, in both directions.
     *
     * @param sender the name of the site or hub that speaks, which a hub compares with the one in its certificate
     * @param term a site leader's term; 0 from a hub
     * @param reachesOtherHub whether a site is connected to the cluster's other hub, which shows that hub to be alive
     * @param versions those of the link protocol that the sender speaks
     */
    record Hello(
            String sender,
            long term,
            long catalogDigest,
            long fleetDigest,
            boolean reachesOtherHub,
            FormatVersions versions)
            implements SessionMessage {
        public Hello(String sender, long term, long catalogDigest, long fleetDigest, boolean reachesOtherHub) {
            this(sender, term, catalogDigest, fleetDigest, reachesOtherHub, FormatVersions.LINK);
        }
    }

    /** From a site: it replaces what its {@link Hello} said of the cluster's other hub. */
    record OtherHub(boolean isReached) implements SessionMessage {}

    /**
     * To a hub: the nodes for which the sender speaks. See {@link NodeInfoEndpoint}.
     *
     * @param silent the names of those that do not answer it
     */
    record Nodes(List<NodeInfo> answering, List<String> silent) implements SessionMessage {}

    /** Keeps a session alive, when there is nothing else to say. */
    record Pulse() implements SessionMessage {}

    /**
     * From a hub to a site: so many frames and pages of tails have arrived on this connection. See {@link ArrivalReceipts}.
     *
     * @param waits of the last of those, which no earlier receipt has told of
     */
    record Arrived(long count, List<Wait> waits) implements SessionMessage {}

    /**
     * How long a message had been at the receiver when its receipt left.
     *
     * @param doubtMillis it may have been there this much longer, since the process stood still before it read the message
     */
    record Wait(long millis, long doubtMillis) {}

    /** From a hub, right after its {@link Hello} and then every few seconds. See {@link PeerClockTranslator}. */
    record ElapsedTime(long millis) implements SessionMessage {}

    /** Bytes that mean nothing, sent to see how fast they cross. The reply is a {@link PaddingHeard}. */
    record Padding(byte[] bytes) implements SessionMessage {}

    record PaddingHeard() implements SessionMessage {}

    /**
     * From a hub to a site: it takes none of the site's frames until an operator has done what the reason says. To the other
     * hub: that process must stop, since another is running under its name.
     */
    record Refused(String reason) implements SessionMessage {}
}
