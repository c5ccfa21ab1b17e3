package skycube.site.log.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.SilentProducers;
import skycube.wire.OverdueProducers;

/**
 * The producers' leases. There is one rule: a slice is not sealed until each lease has got past its end by the lateness,
 * or the {@link ProducerWaitTimer} has run out for the time at which the lease stands. A slice that is sealed in the second way
 * is marked in the {@link SilentProducers}.
 *
 * <pre>
 * count Lease* count (producer sequence sentThrough)* ProducerWait Silence
 * </pre>
 */
final class Leases {
    /** They take at most 20 MB of heap, and the ended ones as much. At this bound a new lease is refused. */
    static final int MAX_LEASES = 50_000;

    /** A producer renews every few seconds, and may spend 10 s on a node that has failed. */
    static final long SILENT_AFTER_MILLIS = 15_000;

    /** A request that has sent so much beyond the end of a lease is no delayed one, but comes from a new user of the name. */
    private static final long NAME_REUSED_AFTER_MILLIS = 24 * 3_600_000;

    /**
     * How far a producer had got when its lease ended. A request that has got no further is outdated.
     *
     * @param sentThrough if the lease was given back, the greatest long less the time of that, so that no request gets beyond it
     */
    private record Ending(long sequence, long sentThrough) {
        long millis() {
            return Math.min(sentThrough, Long.MAX_VALUE - sentThrough);
        }

        boolean isPassedBy(LeaseRequest.Renew request) {
            return request.sequence() > sequence || (request.sequence() == sequence && credited(request) > sentThrough);
        }
    }

    private final Map<String, Lease> held = new LinkedHashMap<>();

    /** How many leases hold the seal at each time. */
    private final TreeMap<Long, Integer> holds = new TreeMap<>();

    /**
     * The leases that have ended, oldest first. Beyond {@link #MAX_LEASES} the oldest is forgotten, long after any of
     * its requests was on its way.
     */
    private final LinkedHashMap<String, Ending> endings = new LinkedHashMap<>();

    private final ProducerWaitTimer wait = new ProducerWaitTimer();
    private SilentProducers silence = SilentProducers.NONE;

    private final BooleanSupplier allowsReusedNames;

    Leases(BooleanSupplier allowsReusedNames) {
        this.allowsReusedNames = allowsReusedNames;
    }

    int count() {
        return held.size();
    }

    List<Lease> all() {
        return List.copyOf(held.values());
    }

    Optional<Lease> of(String producer) {
        return Optional.ofNullable(held.get(producer));
    }

    boolean knows(String producer) {
        return held.containsKey(producer) || endings.containsKey(producer);
    }

    boolean hasRoomFor(String producer) {
        return held.size() < MAX_LEASES || held.containsKey(producer);
    }

    /** Returns the same object until the silent producers change. */
    SilentProducers silence() {
        return silence;
    }

    /** See {@link ProducerWaitTimer#runOutBefore}. */
    long runOutBefore() {
        return wait.runOutBefore();
    }

    /** Nothing beyond this time may be sealed. It is {@code Long.MAX_VALUE} if no lease holds the seal. */
    long sealLimit(long latenessMillis) {
        Long earliest = holds.ceilingKey(wait.runOutBefore());
        return earliest == null ? Long.MAX_VALUE : Span.sliceOf(earliest - latenessMillis);
    }

    /** As {@link #sealLimit}, if those producers' leases held nothing. */
    long sealLimitWithout(Set<String> producers, long latenessMillis) {
        return held.values().stream()
                .filter(lease -> lease.holdsFrom() >= wait.runOutBefore() && !producers.contains(lease.producer()))
                .mapToLong(lease -> Span.sliceOf(lease.holdsFrom() - latenessMillis))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** @param sealStandsAt the time at which a new lease holds the seal, if its producer is further behind */
    void apply(LeaseRequest request, long sealStandsAt) {
        switch (request) {
            case LeaseRequest.Renew renewal -> renew(renewal, sealStandsAt);
            case LeaseRequest.GiveBack(String producer, long sequence) -> {
                if (sequence >= newestSequence(producer)) {
                    end(
                            producer,
                            new Ending(
                                    sequence, Long.MAX_VALUE - (allowsReusedNames.getAsBoolean() ? sealStandsAt : 0)));
                }
            }
            case LeaseRequest.End(String producer) ->
                of(producer).ifPresent(lease -> end(producer, new Ending(lease.sequence(), lease.sentThrough())));
        }
    }

    /** The site serves at that time, so the wait goes on and the silent producers are counted anew. */
    void onServing(long clockMillis, long waitMillis) {
        wait.onServing(clockMillis, waitMillis);
        long silentBefore = Math.max(clockMillis - SILENT_AFTER_MILLIS, wait.runOutBefore());
        silence = silence.withPresent(countBefore(silentBefore), overdue());
    }

    /** Marks each slice of a span that has just been sealed with the number of leases that had not got past it, or with {@code least} if that is more. */
    void onSealed(Span sealed, long latenessMillis, int least) {
        long from = sealed.start();
        int passed = 0;
        for (var hold : holds.headMap(sealed.end() + latenessMillis).entrySet()) {
            long firstLacking = Math.max(from, Span.sliceOf(hold.getKey() - latenessMillis));
            mark(new Span(from, firstLacking), Math.max(least, passed));
            from = firstLacking;
            passed += hold.getValue();
        }
        mark(new Span(from, sealed.end()), Math.max(least, passed));
    }

    void write(ByteWriter out) {
        out.list(held.values(), lease -> lease.write(out));
        out.list(
                endings.entrySet(),
                ending -> out.text(ending.getKey())
                        .varint(ending.getValue().sequence)
                        .varint(ending.getValue().sentThrough));
        wait.write(out);
        silence.write(out);
    }

    void read(ByteReader in) {
        in.list(() -> Lease.read(in)).forEach(this::put);
        for (int left = in.count(); left > 0; left--) {
            endings.put(in.text(), new Ending(in.varint(), in.varint()));
        }
        wait.read(in);
        SilentProducers stored = SilentProducers.read(in);
        silence = stored.withPresent(stored.present(), overdue());
    }

    private int countBefore(long time) {
        return holds.headMap(time).values().stream().mapToInt(Integer::intValue).sum();
    }

    /** A producer may have sent a few seconds more than its lease says. */
    private OverdueProducers overdue() {
        return holds.lowerKey(wait.runOutBefore()) instanceof Long newest
                ? new OverdueProducers(countBefore(wait.runOutBefore()), newest + Span.SLICE_MILLIS, 0)
                : OverdueProducers.NONE;
    }

    /** A producer whose clock is ahead has not sent what is yet to happen. */
    private static long credited(LeaseRequest.Renew request) {
        return Math.min(request.sentThrough(), request.clockMillis());
    }

    private void renew(LeaseRequest.Renew request, long sealStandsAt) {
        String producer = request.producer();
        Lease old = held.get(producer);
        boolean isOutdated = old != null
                ? request.sequence() < old.sequence()
                : endings.get(producer) instanceof Ending ending
                        && !ending.isPassedBy(request)
                        && !reusesName(request, ending);
        if (!isOutdated) {
            long sentThrough = Math.max(credited(request), old == null ? 0 : old.sentThrough());
            long holdsFrom = Math.max(sentThrough, old == null ? sealStandsAt : old.holdsFrom());
            endings.remove(producer);
            put(new Lease(
                    producer, request.address(), request.sequence(), sentThrough, holdsFrom, request.clockMillis()));
        }
    }

    /** The highest number that the producer has given, also if its lease has ended, or else 0. */
    long newestSequence(String producer) {
        return of(producer)
                .map(Lease::sequence)
                .orElseGet(() -> endings.get(producer) instanceof Ending ending ? ending.sequence : 0L);
    }

    private boolean reusesName(LeaseRequest.Renew request, Ending ending) {
        return allowsReusedNames.getAsBoolean() && credited(request) - ending.millis() > NAME_REUSED_AFTER_MILLIS;
    }

    private void end(String producer, Ending ending) {
        if (held.remove(producer) instanceof Lease lease) {
            release(lease);
        }
        endings.putLast(producer, ending);
        if (endings.size() > MAX_LEASES) {
            endings.pollFirstEntry();
        }
    }

    private void put(Lease lease) {
        if (held.put(lease.producer(), lease) instanceof Lease old) {
            release(old);
        }
        holds.merge(lease.holdsFrom(), 1, Integer::sum);
    }

    private void release(Lease lease) {
        holds.computeIfPresent(lease.holdsFrom(), (_, leases) -> leases > 1 ? leases - 1 : null);
    }

    private void mark(Span span, int producers) {
        if (producers > 0 && span.length() > 0) {
            silence = silence.with(new SilentProducers.Mark(span, producers));
        }
    }
}
