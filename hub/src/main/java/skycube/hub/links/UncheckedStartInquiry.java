package skycube.hub.links;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.Feature;
import skycube.wire.FrameMessage.Origin;
import skycube.wire.FrameMessage.StartWitnessed;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;
import skycube.wire.Session;
import skycube.wire.vote.Quorum;

/**
 * Tells a site that has started on disks that may be old how far the other hub's finals can reach, while that hub has yet to check the
 * log. The site need then put off no later record. Every final rests on a quorum of the log's witnesses, and a witness that is told of
 * the start records no more of a lost history. So it is enough to ask so many that the rest are no quorum.
 *
 * <p>If none of those holds a mark that the log lacks, the other hub has no final from a lost history and can make none. The witnesses then
 * <em>vouch</em> for the start, and this hub goes on making finals.
 */
final class UncheckedStartInquiry {
    interface Witnesses {
        /** Tells the witness of the site's start, and asks how far it has recorded what may be a lost history. No reply may come. */
        void ask(String site, String witness, LongConsumer onHeldThrough, Now now);
    }

    private static final class Inquiry {
        final Origin origin;

        /** By witness. */
        final Map<String, Long> heldThrough = new HashMap<>();

        long askedAt = Now.LONG_AGO;

        @Nullable
        Session toldOn;

        Inquiry(Origin origin) {
            this.origin = origin;
        }

        /** So many witnesses that the rest are no quorum are at least two. */
        StartWitnessed findings() {
            List<Long> times = heldThrough.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .toList();
            return new StartWitnessed(origin.uncheckedStarts().getFirst().id(), times.get(0), times.get(1));
        }
    }

    private final SiteReceiverRegistry receivers;
    private final Connections connections;
    private final Witnesses witnesses;

    /** By site. */
    private final Map<String, Inquiry> inquiries = new TreeMap<>();

    UncheckedStartInquiry(SiteReceiverRegistry receivers, Connections connections, Witnesses witnesses) {
        this.receivers = receivers;
        this.connections = connections;
        this.witnesses = witnesses;
    }

    /** Call it when the first frame of a chain is stored. */
    void onChain(String site) {
        receivers
                .get(site)
                .origin()
                .filter(origin -> !origin.uncheckedStarts().isEmpty())
                .ifPresent(origin -> inquiries.put(site, new Inquiry(origin)));
    }

    /** @param committees gives the witnesses of a site's log */
    void poll(Function<String, Set<String>> committees, Now now) {
        inquiries.entrySet().removeIf(entry -> isOver(receivers.get(entry.getKey()), entry.getValue().origin));
        inquiries.forEach((site, inquiry) -> {
            if (isNeededBy(site)) {
                pursue(site, inquiry, committees.apply(site), now);
            }
        });
    }

    /** The witnesses forget a history once its loss is accepted. */
    private static boolean isOver(SiteReceiver receiver, Origin origin) {
        return receiver.origin().filter(origin::equals).isEmpty()
                || receiver.site().losses().stream().anyMatch(origin::awaitsCheckOf);
    }

    /** The other hub may have checked the log, and have died before the site heard so. */
    private boolean isNeededBy(String site) {
        return receivers.fleet().hubs().size() > 1 && !(connections.peer().isUp() && isCheckedByBothHubs(site));
    }

    /** A witness whose own disks may be old may have forgotten a mark, so it is not asked. Only its first frame shows that, and it can reply sooner. */
    private void pursue(String site, Inquiry inquiry, Set<String> committee, Now now) {
        List<String> unheard = committee.stream()
                .filter(witness -> !inquiry.heldThrough.containsKey(witness))
                .toList();
        if (unheard.size() < Quorum.of(committee.size())) {
            if (mayVouchFor(inquiry)) {
                receivers.get(site).onVouchedFor(inquiry.findings().epoch());
            }
            if (connections.sessionOf(site).orElse(null) instanceof Session session && session != inquiry.toldOn) {
                inquiry.toldOn = session;
                session.send(inquiry.findings(), now);
            }
        } else if (now.since(inquiry.askedAt) >= WitnessCommittee.RETRY_MILLIS) {
            inquiry.askedAt = now.elapsed();
            unheard.stream()
                    .filter(witness -> isCheckedByBothHubs(witness)
                            && connections.leadsToSenderOf(
                                    witness, receivers.get(witness).chain(), now))
                    .forEach(witness -> witnesses.ask(
                            site, witness, time -> inquiry.heldThrough.merge(witness, time, Math::max), now));
        }
    }

    /**
     * The other hub also knows of lost records that no final rests on, and would have their windows marked. So its word is awaited while it
     * is in reach, and whenever the site knows that its folders are copies.
     */
    private boolean mayVouchFor(Inquiry inquiry) {
        return inquiry.findings().finalsEndBy() == 0
                && !connections.peer().isUp()
                && Feature.LOG_RULES_OF_FORMAT_9.isOnIn(receivers.fleet())
                && inquiry.origin.uncheckedStarts().stream()
                        .allMatch(start -> start.folders() == LogHistory.Folders.MAYBE_OLD && !start.lossAccepted());
    }

    private boolean isCheckedByBothHubs(String site) {
        SiteReceiver receiver = receivers.get(site);
        List<Epoch> atOtherHub = receiver.peerLog().heard().history().epochs();
        return receiver.fork().isEmpty()
                && receiver.origin()
                        .filter(origin -> atOtherHub.containsAll(origin.uncheckedStarts()))
                        .isPresent();
    }
}
