package skycube.hub.links;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.history.CountedLogPrefix;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory.Epoch;

/**
 * What a hub knows of how far the other hub has heard one site's log, and whether the two have counted different
 * histories of it.
 *
 * <pre>
 * knownLog hasDivergence [from to]
 * </pre>
 *
 * @param divergence the hubs' finals of windows that end in this span can differ. It ends when the loss was accepted,
 *     and until then at {@link #UNRESOLVED}.
 */
record PeerLogProgress(CountedLogPrefix heard, Optional<Span> divergence) {
    static final PeerLogProgress NONE = new PeerLogProgress(CountedLogPrefix.NONE, Optional.empty());
    private static final long UNRESOLVED = Long.MAX_VALUE;

    /** Takes in what the other hub has said last, and any loss that this hub has acted on since the last call. */
    PeerLogProgress updated(CountedLogPrefix said, CountedLogPrefix own, FleetSite site) {
        PeerLogProgress present = heard.lossEpoch() == own.lossEpoch() ? this : afterLoss(own, site);
        return said.lossEpoch() == own.lossEpoch() && present.givesWayTo(said, own)
                ? new PeerLogProgress(said, present.divergence).comparedWith(own)
                : present.comparedWith(own);
    }

    PeerLogProgress at(long position) {
        return new PeerLogProgress(heard.at(position), divergence);
    }

    /** Where the hubs' histories part, as long as no loss is accepted. */
    OptionalLong disputedFrom() {
        return isUnresolved() ? OptionalLong.of(divergence.orElseThrow().start()) : OptionalLong.empty();
    }

    boolean isUnresolved() {
        return divergence.filter(span -> span.end() == UNRESOLVED).isPresent();
    }

    /**
     * If the site has started on copied folders and the other hub has not been heard to follow it since, returns the
     * copies' sealed time. The other hub may have counted records that they lack. That holds also if nothing
     * is known of what it has heard, as after this hub has lost its disk.
     *
     * @param checkedEpochs the ids of epochs up to which the log needs no check by the other hub
     */
    OptionalLong unconfirmedCopyIn(CountedLogPrefix own, List<Long> checkedEpochs) {
        List<Epoch> theirs = heard.history().epochs();
        OptionalLong from = OptionalLong.empty();
        for (Epoch epoch : own.history().epochs().reversed()) {
            if (checkedEpochs.contains(epoch.id())
                    || theirs.contains(epoch)
                    || (!theirs.isEmpty()
                            && epoch.afterPosition() < theirs.getLast().afterPosition())) {
                break;
            }
            from = epoch.beganOnCopies() ? OptionalLong.of(epoch.sealedBefore()) : from;
        }
        return from;
    }

    /** The other hub may have lost its disk and heard less since, or another history. What it once heard still counts. */
    private boolean givesWayTo(CountedLogPrefix said, CountedLogPrefix own) {
        return heard.isPrefixOf(said)
                || (own.partingFrom(said).isPresent() && own.partingFrom(heard).isEmpty());
    }

    private PeerLogProgress afterLoss(CountedLogPrefix own, FleetSite site) {
        return new PeerLogProgress(
                own.forgotten(),
                divergence.map(span -> isUnresolved()
                        ? new Span(
                                span.start(),
                                Span.sliceOf(site.losses().getLast().agreedBy()))
                        : span));
    }

    /** A second divergence extends the first, so that one span names every final in doubt. */
    private PeerLogProgress comparedWith(CountedLogPrefix own) {
        return own.partingFrom(heard)
                .map(from -> Math.min(from, divergence.map(Span::start).orElse(from)))
                .map(from -> new PeerLogProgress(heard, Optional.of(new Span(from, UNRESOLVED))))
                .orElse(this);
    }

    void write(ByteWriter out) {
        heard.write(out);
        out.flag(divergence.isPresent());
        divergence.ifPresent(span -> out.signed(span.start()).signed(span.end()));
    }

    static PeerLogProgress read(ByteReader in) {
        return new PeerLogProgress(
                CountedLogPrefix.read(in),
                in.flag() ? Optional.of(new Span(in.signed(), in.signed())) : Optional.empty());
    }
}
