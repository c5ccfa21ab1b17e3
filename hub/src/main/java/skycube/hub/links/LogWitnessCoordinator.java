package skycube.hub.links;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import skycube.cube.Now;
import skycube.hub.history.LogProgressStore;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.VoterState;
import skycube.wire.WitnessCommittees;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/**
 * Has other sites, the <em>witnesses</em>, record a digest of each site's log before a final answer rests on it. A site
 * that is restored from a snapshot cannot notice that, nor can a hub that was away, but the witnesses can. Equal logs
 * give equal finals, so the hubs cannot store different ones. A site whose log turns out to have a second history is
 * refused until its loss is accepted.
 *
 * <pre>
 * FOLLOWED_LOGS site     {@link SealDigestTracker}
 * </pre>
 */
public final class LogWitnessCoordinator {
    private static final long REQUEST_LIFE_MILLIS = 30_000;

    private static final class Site {
        final String name;
        final SealDigestTracker log;
        final WitnessCommittee committee = new WitnessCommittee();
        boolean isWrittenOff;
        long readAt = Now.LONG_AGO;

        Site(String name, SealDigestTracker log) {
            this.name = name;
            this.log = log;
        }
    }

    private record Open(String voter, long sentAt, Consumer<VoteReply> onReply) {}

    private final Store store;
    private final LogProgressStore logs;
    private final UncheckedStartInquiry inquiry;
    private final SiteReceiverRegistry receivers;
    private final VoterLinks voters;
    private final Map<String, Site> sites = new HashMap<>();
    /** By site, the time that some final waits for. It has the least long for a site whose new chain is to be checked. */
    private final SortedMap<String, Long> wanted = new ConcurrentSkipListMap<>();
    /** By id, the oldest first. */
    private final Map<Long, Open> open = new LinkedHashMap<>();

    private boolean isOtherHubUnheard = true;
    private long fleetDigest;
    private long nextId;

    /** @param firstId should differ from one process to the next, since the other hub may relay a late reply */
    LogWitnessCoordinator(
            Store store,
            LogProgressStore logs,
            SiteReceiverRegistry receivers,
            Connections connections,
            VoterLinks voters,
            long firstId) {
        this.store = store;
        this.receivers = receivers;
        this.voters = voters;
        this.logs = logs;
        inquiry = new UncheckedStartInquiry(receivers, connections, this::announceStart);
        nextId = firstId;
    }

    /**
     * Whether a final may rest on those sites' logs up to that time. If not, and all have sealed it, the witnesses are asked.
     * The workers may call it while the hub's thread waits for them.
     */
    public boolean cover(Collection<String> names, long end) {
        List<Site> lacking = new ArrayList<>();
        for (String name : names) {
            Site site = requireNonNull(sites.get(name));
            if (site.isWrittenOff) {
                continue; // No second history of its log can ever count.
            }
            if (site.log.soundThrough() < end) {
                return false;
            }
            if (!isWitnessed(site, end)) {
                lacking.add(site);
            }
        }
        lacking.forEach(site -> wanted.merge(site.name, end, Math::max));
        return lacking.stream().allMatch(site -> site.committee.reliableThrough(isOtherHubUnheard) >= end);
    }

    /** Until this holds, the log is offered to its witnesses, even if no final has to wait for them. */
    private boolean isWitnessed(Site site, long end) {
        return site.committee.witnessedThrough() >= end && site.committee.reliableThrough(isOtherHubUnheard) >= end;
    }

    /** Pass true while the fleet has another hub, until this one hears it and has copied its finals. */
    public void setOtherHubUnheard(boolean isUnheard) {
        isOtherHubUnheard = isUnheard;
    }

    void onFleet(Fleet fleet) {
        fleetDigest = fleet.digest();
        var committees = WitnessCommittees.in(fleet);
        for (FleetSite member : fleet.sites()) {
            long lossEpoch = VoterState.lossEpochOf(member);
            Site site = sites.compute(
                    member.name(),
                    (name, known) ->
                            known != null && known.log.lossEpoch() == lossEpoch ? known : load(name, lossEpoch));
            site.isWrittenOff = member.writeOff().isPresent();
            site.committee.setMembers(committees.of(member));
            receivers.get(site.name).setPartedAt(site.log.partedAt());
        }
    }

    /** Call it before the frames are written, so that the stored trail is never older than the stored totals. */
    void onFrames(List<WindowStore.Arrival> frames) {
        var changed = new TreeMap<String, Site>();
        for (WindowStore.Arrival frame : frames) {
            Site site = requireNonNull(sites.get(frame.site()));
            if (site.log.onFrame(frame.number() == 0, frame.progress().sealDigest())) {
                changed.put(site.name, site);
            }
            if (frame.number() == 0) {
                inquiry.onChain(site.name);
            }
            if (!site.log.isChainChecked()) {
                wanted.putIfAbsent(site.name, Long.MIN_VALUE);
            }
        }
        if (!changed.isEmpty()) {
            store.write(
                    changed.values().stream().map(LogWitnessCoordinator::putOf).toList());
        }
    }

    void poll(Now now) {
        voters.repeatOnNewSessions(now);
        for (VoterLinks.Received<VoteReply> received : voters.takeRepliesAboutLogs()) {
            if (open.get(received.reply().id()) instanceof Open request && request.voter.equals(received.site())) {
                open.remove(received.reply().id());
                request.onReply.accept(received.reply());
            }
        }
        open.values().removeIf(request -> now.since(request.sentAt) > REQUEST_LIFE_MILLIS);
        wanted.entrySet().removeIf(want -> isSettled(requireNonNull(sites.get(want.getKey())), want.getValue()));
        var offers = new TreeMap<String, SortedMap<String, SealDigestHistory>>();
        wanted.forEach((name, end) -> pursue(
                requireNonNull(sites.get(name)),
                end,
                (witness, digestHistory) ->
                        offers.computeIfAbsent(witness, _ -> new TreeMap<>()).put(name, digestHistory),
                now));
        offers.forEach((witness, digestHistories) -> offer(witness, digestHistories, now));
        inquiry.poll(name -> requireNonNull(sites.get(name)).committee.membersBehindEveryFinal(), now);
    }

    private boolean isSettled(Site site, long end) {
        return site.isWrittenOff
                || site.log.partedAt().isPresent()
                || (site.log.isChainChecked() && (isWitnessed(site, end) || site.log.soundThrough() < end));
    }

    private void pursue(Site site, long end, BiConsumer<String, SealDigestHistory> offer, Now now) {
        if (site.log.isChainChecked()) {
            site.committee.offer(site.log.digestHistory(), end, offer, now);
            if (now.since(site.readAt) >= WitnessCommittee.RETRY_MILLIS) {
                site.committee
                        .unmatched()
                        .forEach((witness, digestHistory) ->
                                read(site, digestHistory, read -> onRead(site, witness, digestHistory, read), now));
            }
        } else if (now.since(site.readAt) >= WitnessCommittee.RETRY_MILLIS) {
            SealDigestHistory digestHistory = site.log.digestHistory();
            read(site, digestHistory, read -> onChainRead(site, digestHistory, read), now);
        }
    }

    private void offer(String witness, SortedMap<String, SealDigestHistory> digestHistories, Now now) {
        List<Site> offered = digestHistories.keySet().stream().map(sites::get).toList();
        Consumer<VoteReply> onReply = reply -> {
            if (reply instanceof VoteReply.Witnessed(var _, boolean isOtherVersion, var unmatched) && !isOtherVersion) {
                for (Site site : offered) {
                    if (unmatched.get(site.name) instanceof SealDigestHistory held) {
                        site.committee.onUnmatched(witness, held, site.log.digestHistory());
                    } else {
                        site.committee.onRecorded(
                                witness,
                                requireNonNull(digestHistories.get(site.name)).newest());
                    }
                }
            }
        };
        sendTrails(witness, digestHistories, onReply, now);
    }

    private void announceStart(String site, String witness, LongConsumer onHeldThrough, Now now) {
        Consumer<VoteReply> onReply = reply -> {
            if (reply instanceof VoteReply.Witnessed(var _, boolean isOtherVersion, var held) && !isOtherVersion) {
                findLostSeal(
                        requireNonNull(sites.get(site)),
                        held.getOrDefault(site, SealDigestHistory.EMPTY),
                        onHeldThrough,
                        now);
            }
        };
        if (voters.isInReach(witness, now)) {
            sendTrails(witness, new TreeMap<>(Map.of(site, SealDigestHistory.EMPTY)), onReply, now);
        }
    }

    /**
     * Reports the time of that trail's newest mark, or 0 if the site's log has that mark. Only the site can say that it lacks one,
     * since this hub may have missed or dropped it.
     */
    private void findLostSeal(Site site, SealDigestHistory held, LongConsumer onFound, Now now) {
        SealDigest newest = held.newest();
        if (held.isEmpty() || site.log.chainHas(newest)) {
            onFound.accept(0);
        } else if (site.log.partedAt().isPresent()) {
            onFound.accept(newest.sealedBefore());
        } else {
            read(site, held, read -> onFound.accept(read.found().contains(newest) ? 0 : newest.sealedBefore()), now);
        }
    }

    private void sendTrails(
            String witness, SortedMap<String, SealDigestHistory> trails, Consumer<VoteReply> onReply, Now now) {
        var starts = new TreeMap<String, Long>();
        trails.keySet()
                .forEach(site -> logs.of(site).history().epochs().stream()
                        .filter(LogHistory.Epoch::mayFollowLoss)
                        .map(LogHistory.Epoch::startMillis)
                        .filter(start ->
                                !requireNonNull(sites.get(site)).committee.hasRecorded(witness, start))
                        .forEach(start -> starts.merge(site, start, Math::max)));
        send(witness, id -> new VoteRequest.Witness(id, fleetDigest, trails, starts), onReply, now);
    }

    /** Asks the site for its marks at the trail's times. A reply counts only if it comes from the followed chain's history. */
    private void read(Site site, SealDigestHistory digestHistory, Consumer<VoteReply.LogRead> onRead, Now now) {
        SealDigest own = site.log.chainsMark();
        if (own.equals(SealDigest.NONE)) {
            return;
        }
        var times = new TreeSet<>(digestHistory
                .times()
                .subList(
                        digestHistory.sealDigests().size() / SealDigestHistory.MAX_MARKS,
                        digestHistory.sealDigests().size()));
        times.add(own.sealedBefore());
        site.readAt = now.elapsed();
        Consumer<VoteReply> onReply = reply -> {
            boolean isCurrent =
                    sites.get(site.name) == site && site.log.partedAt().isEmpty() && site.log.chainHas(own);
            if (isCurrent
                    && reply instanceof VoteReply.LogRead read
                    && read.found().contains(own)) {
                site.readAt = Now.LONG_AGO;
                onRead.accept(read);
            }
        };
        send(site.name, id -> new VoteRequest.ReadLog(id, List.copyOf(times)), onReply, now);
    }

    private void onChainRead(Site site, SealDigestHistory checked, VoteReply.LogRead read) {
        if (!site.log.isChainChecked() && site.log.digestHistory().equals(checked)) {
            site.log.onChainRead(read);
            save(site);
        }
    }

    private void onRead(Site site, String witness, SealDigestHistory checked, VoteReply.LogRead read) {
        site.committee.onRead(witness, checked, read);
        OptionalLong partedAt = site.committee.partedAt();
        if (partedAt.isPresent()) {
            site.log.onParted(partedAt.getAsLong());
            save(site);
        }
    }

    private void send(String voter, LongFunction<VoteRequest> request, Consumer<VoteReply> onReply, Now now) {
        open.put(nextId, new Open(voter, now.elapsed(), onReply));
        voters.send(voter, request.apply(nextId++), now);
    }

    private void save(Site site) {
        store.write(List.of(putOf(site)));
        receivers.get(site.name).setPartedAt(site.log.partedAt());
    }

    private Site load(String name, long lossEpoch) {
        SealDigestTracker stored =
                store.get(keyOf(name)) instanceof byte[] bytes ? SealDigestTracker.decode(bytes) : null;
        return new Site(
                name, stored != null && stored.lossEpoch() == lossEpoch ? stored : new SealDigestTracker(lossEpoch));
    }

    private static Store.Change putOf(Site site) {
        return new Store.Put(keyOf(site.name), site.log.encode());
    }

    private static byte[] keyOf(String site) {
        return StoreTable.FOLLOWED_LOGS.key().text(site).toArray();
    }
}
