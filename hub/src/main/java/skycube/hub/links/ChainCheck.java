package skycube.hub.links;

import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.ledger.WindowStore;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.RateLimit;
import skycube.wire.SchemaFormat;

/** Decides whether a site's chain of frames may be followed: its schema must be the fleet's, and its log the one that was counted. */
final class ChainCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ChainCheck.class);

    /** Why a chain is not followed. */
    record Refusal(FrameChainId chain, String reason, Optional<CountedLogPrefix.Fork> fork) {}

    private final String site;
    private final RateLimit refusalLog = new RateLimit(10, 60_000);
    private PeerLogProgress peerLog;
    private OptionalLong partedAt = OptionalLong.empty();
    private Optional<Refusal> refusal = Optional.empty();

    ChainCheck(String site, PeerLogProgress peerLog) {
        this.site = site;
        this.peerLog = peerLog;
    }

    PeerLogProgress peerLog() {
        return peerLog;
    }

    void setPeerLog(PeerLogProgress next) {
        peerLog = next;
    }

    /** Returns whether that is a new time of parting. */
    boolean setPartedAt(OptionalLong time) {
        boolean isNews = time.isPresent() && !time.equals(partedAt);
        partedAt = time;
        return isNews;
    }

    /** Why the site's newest chain was refused, if it was. */
    Optional<Refusal> refusal() {
        return refusal;
    }

    void setRefusal(Optional<Refusal> next) {
        refusal = next;
    }

    /**
     * Checks a chain's first frame, and logs a reason that is new.
     *
     * @param excess see {@link WindowStore#excessOf}
     */
    Optional<Refusal> check(
            EncodedFrame first, Schema schema, CountedLogPrefix known, Optional<String> excess, Now now) {
        Optional<Refusal> found = otherSchema(first, schema)
                .or(() ->
                        forkOf(first, known).map(fork -> new Refusal(first.chain(), explain(fork), Optional.of(fork))))
                .or(() -> excess.map(reason -> new Refusal(first.chain(), reason, Optional.empty())));
        Optional<String> reason = found.map(Refusal::reason);
        if (reason.isPresent() && !reason.equals(refusal.map(Refusal::reason)) && refusalLog.admits(now)) {
            LOG.error("Refusing the reports of {}: {}", site, reason.get());
        }
        return found;
    }

    Optional<CountedLogPrefix.Fork> forkOf(EncodedFrame first, CountedLogPrefix own) {
        Optional<CountedLogPrefix.Fork> byEpochs = forkByEpochs(first, own);
        if (partedAt.isEmpty()) {
            return byEpochs;
        }
        return Optional.of(new CountedLogPrefix.Fork(
                Math.min(
                        partedAt.getAsLong(),
                        byEpochs.map(CountedLogPrefix.Fork::from).orElse(Long.MAX_VALUE)),
                first.origin().orElseThrow().log(),
                byEpochs.filter(CountedLogPrefix.Fork::isDeclared).isPresent()));
    }

    private Optional<CountedLogPrefix.Fork> forkByEpochs(EncodedFrame first, CountedLogPrefix own) {
        CountedLogPrefix peersLog = peerLog.heard();
        boolean isPeersLogOfUse = peersLog.lossEpoch() == own.lossEpoch()
                && !peersLog.history().epochs().isEmpty();
        return (isPeersLogOfUse ? Stream.of(own, peersLog) : Stream.of(own))
                .flatMap(
                        known -> known
                                .forkOf(
                                        first.origin().orElseThrow().log(),
                                        first.progress().position())
                                .stream())
                .min(Comparator.comparingLong(CountedLogPrefix.Fork::from));
    }

    private Optional<Refusal> otherSchema(EncodedFrame first, Schema schema) {
        if (first.origin().orElseThrow().schemaDigest() == SchemaFormat.digest(schema.founding(), site)) {
            return Optional.empty();
        }
        String reason = "its topology gives it another schema. The cluster's is " + SchemaFormat.describe(schema);
        return Optional.of(new Refusal(first.chain(), reason, Optional.empty()));
    }

    private String explain(CountedLogPrefix.Fork fork) {
        String lacking =
                fork.from() == 0 ? "all its records" : "records from " + Instant.ofEpochMilli(fork.from()) + " on";
        return "its log is not the one that it reported from before, and may lack " + lacking + ". " + remedy(fork);
    }

    private String remedy(CountedLogPrefix.Fork fork) {
        String command = "`skycube accept-loss " + site + "`";
        if (fork.isDeclared()) {
            return "The loss was accepted at the site, which counts again as soon as both hubs have agreed on that. If they do not, "
                    + command + " says what they wait for";
        }
        return partedAt.isPresent()
                ? "Run " + command
                : "Stop all three of its nodes and then start them on their own folders, or if those are gone run "
                        + command;
    }
}
