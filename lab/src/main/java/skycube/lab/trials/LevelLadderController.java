package skycube.lab.trials;

import java.util.function.LongSupplier;
import skycube.cube.Now;
import skycube.wire.LinkControl;
import skycube.wire.Moment;

/**
 * The link controller that lost, after JetStream's: a ladder of levels, one step down when messages queue, and one step
 * up after a calm. So that only the control differs, a level is a rate, which the uplink spends as it always does. It
 * has back pressure too, and does not climb while its level is of no hindrance.
 */
final class LevelLadderController implements LinkControl {
    private static final double FIRST_RATE = 2_000_000;
    private static final double LEAST_RATE = 4_000;
    private static final long CONGESTED_MILLIS = 300;
    private static final long BLOCKED_MILLIS = 2_000;

    private final double factor;
    private final long calmMillis;
    private final LongSupplier clockMillis;
    private double rate = FIRST_RATE;
    private long roundTripMillis = 400;
    private long inFlight;
    private long queueMillis;
    private long queueMillisAtStep;
    private long busyUntil;
    private long busyMillis;
    private long steppedAt;
    private long calmSince;

    /** @param factor between one level's rate and the next */
    LevelLadderController(double factor, long calmMillis, LongSupplier clockMillis) {
        this.factor = factor;
        this.calmMillis = calmMillis;
        this.clockMillis = clockMillis;
    }

    @Override
    public long bytesPerSecond() {
        return (long) rate;
    }

    @Override
    public boolean hasRoom() {
        return clockMillis.getAsLong() >= busyUntil && (inFlight == 0 || queueMillis < BLOCKED_MILLIS);
    }

    @Override
    public Flight onSent(long bytes, Now now) {
        // The uplink looks only every turn, so a level keeps a turn's worth of credit.
        busyUntil = Math.max(busyUntil, clockMillis.getAsLong() - 50) + millisFor(bytes);
        busyMillis += millisFor(bytes);
        inFlight += bytes;
        return new Flight(bytes, inFlight - bytes, now.elapsed(), now.elapsed());
    }

    @Override
    public void onDelivered(Flight flight, Moment confirmed) {
        var now = new Now(confirmed.latest(), 0);
        inFlight -= flight.bytes();
        roundTripMillis = Math.min(roundTripMillis, now.since(flight.sentAt()));
        queueMillis = queueMillisOf(flight, now);
        step(flight, now);
    }

    @Override
    public void onWaiting(Flight flight, Now now) {
        queueMillis = Math.max(queueMillis, queueMillisOf(flight, now));
        step(flight, now);
    }

    @Override
    public void onAbandoned(Flight flight) {
        inFlight -= flight.bytes();
    }

    private void step(Flight oldest, Now time) {
        long now = time.elapsed();
        if (queueMillis > CONGESTED_MILLIS) {
            // Only what was sent since the last step can tell of it, and a queue that is draining needs no other.
            if (oldest.sentAt() > steppedAt && queueMillis > queueMillisAtStep) {
                rate = Math.max(LEAST_RATE, rate / factor);
                steppedAt = now;
                queueMillisAtStep = queueMillis;
            }
            beginCalm(now);
        } else if (now - calmSince >= calmMillis) {
            rate *= 2 * busyMillis > now - calmSince ? factor : 1;
            beginCalm(now);
        }
        queueMillisAtStep = queueMillis > CONGESTED_MILLIS ? queueMillisAtStep : 0;
    }

    private void beginCalm(long now) {
        calmSince = now;
        busyMillis = 0;
    }

    private long queueMillisOf(Flight flight, Now now) {
        return now.since(flight.sentAt()) - roundTripMillis - millisFor(flight.bytes());
    }

    private long millisFor(long bytes) {
        return Math.round(1_000 * bytes / rate);
    }
}
