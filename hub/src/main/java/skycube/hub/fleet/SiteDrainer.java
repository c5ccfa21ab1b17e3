package skycube.hub.fleet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skycube.cube.Digest;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.fleet.ChangeOutcome.Refused;
import skycube.hub.fleet.ChangeOutcome.Unsettled;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.VoterLinks;
import skycube.wire.DrainedTimes;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.TopologyRefusedException;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/**
 * Carries out the drains that were asked of this hub, each in three steps:
 *
 * <ol>
 *   <li>The site's log promises to book no more records in the drain's time, and says where it has booked records ahead.
 *   <li>The sites vote the rest of that time into the fleet. Both hubs then make the windows within it final without the site.
 *   <li>The site gets a while to seal the time before that, and to supply the windows that end by then. Its lateness or a lease can make that take longer.
 *       Those windows then wait for the site, like any that began before the drain.
 * </ol>
 *
 * Stopping after any step is safe: a site that is drained only in its log has empty windows, which wait for it like any others.
 */
final class SiteDrainer {
    private static final long RESEND_MILLIS = 1_000;
    private static final long REPLY_MILLIS = 8_000;
    private static final long LOOK_MILLIS = 250;

    /** A window that waits for some other site must not hold up the command. */
    private static final long HAND_OVER_MILLIS = 25_000;

    private static final class Drain {
        final FleetSite site;
        final VoteRequest.Drain request;
        final long askedAt;
        final CompletableFuture<ChangeOutcome> outcome = new CompletableFuture<>();
        Step step = Step.ASKING_SITE;

        /** The windows that start from this time on do without the site. */
        long from;

        long triedAt = Now.LONG_AGO;

        Drain(FleetSite site, VoteRequest.Drain request, long askedAt) {
            this.site = site;
            this.request = request;
            this.askedAt = askedAt;
        }
    }

    private enum Step {
        ASKING_SITE,
        VOTING,
        HANDING_OVER
    }

    private final ActiveFleet active;
    private final LinkComponents links;
    private final AnswerComponents answers;
    private final FleetChangeQueue changes;
    private final List<Drain> drains = new ArrayList<>();

    SiteDrainer(ActiveFleet active, LinkComponents links, AnswerComponents answers, FleetChangeQueue changes) {
        this.active = active;
        this.links = links;
        this.answers = answers;
        this.changes = changes;
    }

    /** The outcome is {@link ChangeOutcome.Made} once the site may be switched off. */
    CompletableFuture<ChangeOutcome> drain(String name, long millis, Now now) {
        Optional<ChangeOutcome> obstacle = objectionTo(name, millis, active.get(), now)
                .map(changes::refuseAtOnce)
                .or(() -> whyNotNow(name, now).map(changes::putOff));
        if (obstacle.isPresent()) {
            return CompletableFuture.completedFuture(obstacle.get());
        }
        long time = links.sites().latestTime(now);
        var span = new Span(nextSlice(time), nextSlice(time + millis));
        // No earlier request has had this id, also at an earlier process, so a late reply cannot be mistaken.
        var request = new VoteRequest.Drain(Digest.of(span + " at " + now) >>> 1, span);
        drains.add(new Drain(active.get().site(name).orElseThrow(), request, now.elapsed()));
        return drains.getLast().outcome;
    }

    void poll(Now now) {
        for (VoterLinks.Received<VoteReply.Drained> received : links.voters().takeRepliesAboutDrains()) {
            drains.stream()
                    .filter(drain -> drain.step == Step.ASKING_SITE
                            && drain.site.name().equals(received.site())
                            && drain.request.id() == received.reply().id())
                    .forEach(drain -> propose(drain, received.reply().bookedSlices(), now));
        }
        for (Drain drain : List.copyOf(drains)) {
            switch (drain.step) {
                case ASKING_SITE -> askSite(drain, now);
                case VOTING -> {}
                case HANDING_OVER -> awaitHandOver(drain, now);
            }
        }
        drains.removeIf(drain -> drain.outcome.isDone());
    }

    private Optional<String> objectionTo(String name, long millis, Fleet fleet, Now now) {
        Predicate<String> isAway = site -> !links.voters().isInReach(site, now)
                || drains.stream().anyMatch(drain -> drain.site.name().equals(site));
        if (fleet.site(name).isPresent() && !links.voters().isInReach(name, now)) {
            return Optional.of("a site must take part in its drain, or it would go on confirming records, and " + name
                    + " is out of reach");
        }
        return DrainRules.objectionTo(name, millis, fleet, isAway, links.sites().latestTime(now));
    }

    private Optional<String> whyNotNow(String name, Now now) {
        if (active.get().hubs().size() > 1 && !links.peer().isUp()) {
            return Optional.of("both hubs must agree and the other is out of reach");
        }
        if (!links.sites().get(name).isSpeaking(now)
                || links.sites().get(name).fork().isPresent()) {
            return Optional.of("this hub does not follow the log of " + name + " just now");
        }
        return changes.sitesLackedBy(active.get(), now);
    }

    private void askSite(Drain drain, Now now) {
        if (now.since(drain.askedAt) >= REPLY_MILLIS) {
            giveUp(drain, "it has not replied");
        } else if (now.since(drain.triedAt) >= RESEND_MILLIS) {
            drain.triedAt = now.elapsed();
            links.voters().send(drain.site.name(), drain.request, now);
        }
    }

    /** A window that has begun may be final with the site in it before the vote ends, so each proposal begins with the next slice. */
    private void propose(Drain drain, List<Long> bookedSlices, Now now) {
        drain.step = Step.VOTING;
        Span asked = drain.request.span();
        FleetChangeQueue.Edit edit = (fleet, _, later) -> {
            FleetSite site = fleet.site(drain.site.name()).orElseThrow();
            if (!site.losses().equals(drain.site.losses())) {
                throw new TopologyRefusedException("it has lost data meanwhile");
            }
            long time = links.sites().latestTime(later);
            long from = Math.max(asked.start(), nextSlice(time + 2 * changes.voteDelayMillis(later)));
            FleetSite drained = site.with(DrainedTimes.of(new Span(from, asked.end()), bookedSlices));
            if (!drained.equals(site)) {
                drain.from = from;
                DrainRules.objectionTo(site.name(), asked.length(), fleet, _ -> false, time)
                        .ifPresent(why -> {
                            throw new TopologyRefusedException(why);
                        });
            }
            return fleet.with(drained);
        };
        drain.from = asked.start();
        var _ = changes.askByCommand(edit, now).thenAccept(outcome -> {
            switch (outcome) {
                case ChangeOutcome.Made() -> drain.step = Step.HANDING_OVER;
                case Refused(String why) -> giveUp(drain, why);
                case Unsettled(String why) -> giveUp(drain, why.replace(Unsettled.NO_CHANGE, ""));
            }
        });
    }

    private void awaitHandOver(Drain drain, Now now) {
        if (now.since(drain.triedAt) < LOOK_MILLIS) {
            return;
        }
        drain.triedAt = now.elapsed();
        boolean isOverdue = now.since(drain.askedAt) >= HAND_OVER_MILLIS;
        boolean hasSealed = links.voters().sealedBefore(drain.site.name()) >= drain.from;
        if (isOverdue && !hasSealed && !links.voters().isInReach(drain.site.name(), now)) {
            giveUp(drain, "it is out of reach, and has yet to seal the time before the drain");
        } else if (isOverdue || (hasSealed && !owesWindows(drain))) {
            drain.outcome.complete(new ChangeOutcome.Made());
        }
    }

    private boolean owesWindows(Drain drain) {
        return answers.plans()
                .pendingAnswers()
                .anyMatch(pending -> pending.window().end() <= drain.from
                        && pending.sharedPlan().restsOn(drain.site.name(), pending.window()));
    }

    private static void giveUp(Drain drain, String why) {
        drain.outcome.complete(new Unsettled(
                "%s may have stopped taking batches until %s, but keep it running and ask again. The fleet has not settled the drain: %s"
                        .formatted(
                                drain.site.name(),
                                Instant.ofEpochMilli(drain.request.span().end()),
                                why)));
    }

    private static long nextSlice(long time) {
        return Math.ceilDiv(time, Span.SLICE_MILLIS) * Span.SLICE_MILLIS;
    }
}
