package skycube.wire;

import java.util.Arrays;
import skycube.cube.Now;

/**
 * Estimates a link's rate from how fast messages are acknowledged. It keeps little more than a round trip's worth in
 * flight, so a tenfold drop of the rate costs only seconds.
 *
 * <p>When a message is acknowledged, it and all that was in flight before it have been delivered in the time it took.
 * If that time was longer than a round trip and the {@linkplain #QUEUE_MILLIS allowed queue}, the link was the limit,
 * and the sample is its rate. If it was shorter, the link is at least that fast. A full window therefore grows while
 * the link has room and shrinks when it has not, with no separate probing: backfill is the probe.
 *
 * <p>The time of a delivery is a {@link Moment}, since a process that stood still cannot tell when a message reached it. The rate falls
 * only if the link was slow even by the earliest time, and rises only to what it has carried even by the latest. Where a rate under
 * {@link #THIN_RATE} is in doubt, it doubles, until messages are large enough to tell.
 */
public final class LinkCongestionController implements LinkControl {
    private static final long QUEUE_MILLIS = 200;
    /** The thinnest usual link, 20 Mbit/s, less a margin. */
    private static final double FIRST_RATE = 2_000_000;

    /**
     * Coding and applying a frame take time too, so a sample may fall this far short without the link being at fault.
     */
    private static final double SLACK = 0.75;

    private static final double LEAST_RATE = 4_000;
    /** Links are seldom thinner than 2 Mbit/s. A rate below that more often comes of a moment without CPU. */
    private static final double THIN_RATE = 250_000;
    /** The delay of a smaller message says more about the far end's disk than about the link. */
    private static final long SMALL_BYTES = 8_000;
    /** No garbage collection stops either end for this long. */
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    /** A link that has idled may have dropped unnoticed. So a burst begins with this much, and doubles as it arrives. */
    private static final long FIRST_BURST_BYTES = 100_000;

    private static final long PROOF_MILLIS = 2_000;
    private static final double FADE_MILLIS = 90_000;

    private double rate = FIRST_RATE;
    private long roundTripMillis = 400;
    private long inFlight;
    /** The last few samples that came late, and how many have in a row. */
    private final double[] lateRates = new double[3];

    private int slowSamples;
    private long slowAt;
    /** Until the overdue message's acknowledgement says whether it was the link that kept it. */
    private double rateBeforeWaiting;
    /** How much was on the link when a message was sent that has lately arrived. */
    private long provenBytes;

    private long provenAt;
    /** The largest message that has arrived in good time, fading by about half each minute. */
    private double usualBytes;

    private long usualAt;
    /** Nothing that is in flight began to cross before this time. */
    private long inFlightSince;

    @Override
    public long bytesPerSecond() {
        return (long) rate;
    }

    @Override
    public long roundTripMillis() {
        return roundTripMillis;
    }

    @Override
    public boolean hasRoom() {
        // While in doubt, what is on the link stays small, though the estimate has not yet fallen.
        double trusted = slowSamples == 0 ? rate : Math.min(rate, lateRates[(slowSamples - 1) % lateRates.length]);
        return inFlight < trusted * (roundTripMillis + QUEUE_MILLIS) / 1_000
                && inFlight < Math.max(FIRST_BURST_BYTES, 2 * provenBytes);
    }

    /** A flood can fill any frame at once, and the hub's asks would wait behind it on a link that has dropped. */
    @Override
    public long boldestBytes() {
        return (long) Math.max(1.5 * FIRST_BURST_BYTES, 2 * usualBytes);
    }

    @Override
    public Flight onSent(long bytes, Now now) {
        provenBytes = now.since(provenAt) > PROOF_MILLIS ? 0 : provenBytes;
        inFlightSince = inFlight == 0 ? now.elapsed() : inFlightSince;
        inFlight += bytes;
        return new Flight(bytes, inFlight - bytes, inFlightSince, now.elapsed());
    }

    @Override
    public void onDelivered(Flight flight, Moment confirmed) {
        inFlight -= flight.bytes();
        long leastMillis = Math.max(1, confirmed.earliest() - flight.sentAt());
        long bytes = flight.bytes() + flight.bytesAhead();
        if (2 * bytes >= provenBytes) {
            provenBytes = bytes;
            provenAt = confirmed.latest();
        }
        // A small message on an idle link measures the round trip. Drifting up lets a longer path be learned.
        long drifted = Math.clamp(leastMillis, roundTripMillis, roundTripMillis + (bytes < SMALL_BYTES ? 10 : 0));
        roundTripMillis = Math.clamp(confirmed.latest() - flight.sentAt(), 1, drifted);
        inFlightSince = Math.max(inFlightSince, confirmed.earliest() - roundTripMillis);
        boolean hasQueued = leastMillis - roundTripMillis > QUEUE_MILLIS;
        rate = hasQueued ? rate : Math.max(rate, rateBeforeWaiting);
        rateBeforeWaiting = 0;
        // A lone message shows the rate once the round trip is taken out. Behind others, it shows the whole pipe's.
        double sample =
                flight.bytesAhead() == 0 ? carried(flight, confirmed.earliest()) : bytes * 1_000.0 / leastMillis;
        if (!hasQueued || sample >= SLACK * rate) {
            onTimely(flight, confirmed);
        } else if (bytes >= Math.min(SMALL_BYTES, rate / 2)) {
            onSlow(sample, flight, confirmed.earliest());
        }
    }

    /**
     * The oldest message on a live connection is still not acknowledged. The link may be slow, and waiting for the proof
     * would queue a minute of frames behind it. If one end only stood still, the message's times will say so.
     */
    @Override
    public void onWaiting(Flight flight, Now now) {
        long millis = now.since(flight.sentAt());
        long bytes = flight.bytes() + flight.bytesAhead();
        if (millis > Dialing.HUB_SILENCE_MILLIS + 2 * QUEUE_MILLIS && bytes >= Math.min(SMALL_BYTES, rate / 2)) {
            rateBeforeWaiting = Math.max(rateBeforeWaiting, rate);
            rate = Math.clamp(bytes * 1_000.0 / millis, LEAST_RATE, rate);
        }
    }

    private void onTimely(Flight flight, Moment confirmed) {
        double proven = Math.min(carried(flight, confirmed.latest()), Math.max(2 * rate, THIN_RATE));
        double possible = Math.min(carried(flight, confirmed.earliest()), Math.min(2 * rate, THIN_RATE));
        rate = Math.max(rate, Math.max(proven, possible));
        usualBytes =
                Math.max(flight.bytes(), usualBytes / (1 + Math.max(0, confirmed.latest() - usualAt) / FADE_MILLIS));
        usualAt = confirmed.latest();
        slowSamples = flight.bytes() + flight.bytesAhead() >= SMALL_BYTES ? 0 : slowSamples;
    }

    /** The least rate at which the message and those ahead of it can be confirmed at that time. */
    private double carried(Flight flight, long confirmedAt) {
        long since = flight.bytesAhead() == 0 ? flight.sentAt() : flight.aheadSince();
        return (flight.bytes() + flight.bytesAhead())
                * 1_000.0
                / Math.max(confirmedAt - since - roundTripMillis, QUEUE_MILLIS / 4);
    }

    /**
     * One late acknowledgement may be a pause at either end, and would blur answers for nothing. So the rate falls only
     * to the best of the last few samples, and acknowledgements that come in one clump count as one.
     */
    private void onSlow(double sample, Flight flight, long confirmedAt) {
        boolean sameClump = slowSamples > 0 && confirmedAt - slowAt < QUEUE_MILLIS / 4 && flight.sentAt() < slowAt;
        int slot = (sameClump ? slowSamples - 1 : slowSamples++) % lateRates.length;
        lateRates[slot] = sameClump ? Math.max(lateRates[slot], sample) : sample;
        slowAt = sameClump ? slowAt : confirmedAt;
        if (slowSamples == 2 && confirmedAt - flight.sentAt() > LONGEST_PAUSE_MILLIS) {
            // A third sample would be a frame of the old size, which on such a link takes many seconds.
            lateRates[slowSamples++] = sample;
        }
        if (slowSamples >= lateRates.length) {
            rate = Math.max(LEAST_RATE, Arrays.stream(lateRates).max().orElseThrow());
            slowSamples = lateRates.length + slowSamples % lateRates.length;
        }
    }

    @Override
    public void onAbandoned(Flight flight) {
        rateBeforeWaiting = 0;
        inFlight -= flight.bytes();
    }
}
