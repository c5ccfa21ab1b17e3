package skycube.site.uplink;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.wire.FrameChainId;
import skycube.wire.FrameMessage.Ack;
import skycube.wire.FrameMessage.EncodedFrame;
import skycube.wire.LinkControl;
import skycube.wire.Moment;
import skycube.wire.PeerMessage.Taken;
import skycube.wire.SessionMessage;

/**
 * The frames and pages of tails that one session has sent, until they have arrived. It tells the link's budget of each.
 *
 * <p>The hub's {@link skycube.wire.ArrivalReceipts} say what has arrived. A hub sends none until the fleet has their format, so until the first
 * comes, its word that it has stored a message stands in for them.
 */
final class MessagesInFlight {
    /** Pages that are stuck for so long give their room back, so that they cannot hold up the frames to the other hub. */
    private static final long PAGE_STALL_MILLIS = 8_000;

    private static final class Sent {
        /** Counts from 1 in each session. */
        final long ordinal;

        /** Null for a page. */
        final @Nullable FrameChainId chain;

        /** A frame's number, or the bytes of the pages up to and with this one. */
        final long number;

        /** Null if it takes no room in the budget. */
        LinkControl.@Nullable Flight flight;

        /** Whether the hub may have the same frame already, so that its acknowledgement does not time this copy. */
        boolean isRepeat;

        Sent(long ordinal, @Nullable FrameChainId chain, long number) {
            this.ordinal = ordinal;
            this.chain = chain;
            this.number = number;
        }

        boolean isFrameBefore(FrameChainId other, long next) {
            return chain != null && (chain.equals(other) ? number < next : chain.compareTo(other) < 0);
        }
    }

    /** Is told of each frame for which a receipt comes. */
    interface ArrivalListener {
        void onArrived(FrameChainId chain, long number, long confirmedAt);
    }

    private final LinkControl budget;
    private final Deque<Sent> unconfirmed = new ArrayDeque<>();
    private long count;
    private long flushedCount;
    private long pageBytes;
    private long confirmedAt = Now.LONG_AGO;
    private boolean getsReceipts;

    /** No page is sent while the message with this ordinal is unconfirmed. */
    private long lastStuckPage;

    MessagesInFlight(LinkControl budget) {
        this.budget = budget;
    }

    void onFrameSent(EncodedFrame frame, boolean isRepeat, Now now) {
        add(frame.chain(), frame.number(), frame.frame().length, now).isRepeat = isRepeat;
    }

    void onPageSent(int bytes, Now now) {
        pageBytes += bytes;
        add(null, pageBytes, bytes, now);
    }

    /** All that has been sent so far left at that time, unless this was said of it before. */
    void onFlushed(long at) {
        for (Sent sent : unconfirmed.reversed()) {
            if (sent.ordinal <= flushedCount) {
                break;
            }
            sent.flight = sent.flight == null ? null : sent.flight.sentNoSoonerThan(at);
        }
        flushedCount = count;
    }

    void onReceipt(SessionMessage.Arrived receipt, Moment arrival, ArrivalListener listener) {
        getsReceipts = true;
        while (!unconfirmed.isEmpty() && unconfirmed.element().ordinal <= receipt.count()) {
            Sent sent = unconfirmed.remove();
            long index = receipt.waits().size() - 1 - (receipt.count() - sent.ordinal);
            if (index >= 0) {
                SessionMessage.Wait wait = receipt.waits().get((int) index);
                Moment confirmed = arrival.minus(wait.millis(), wait.doubtMillis());
                if (sent.chain != null && sent.flight != null) {
                    listener.onArrived(sent.chain, sent.number, confirmed.latest());
                }
                deliver(sent, confirmed);
            }
            release(sent);
        }
    }

    void onAck(Ack ack, Moment arrival) {
        onStored(
                sent -> sent.isFrameBefore(ack.chain(), ack.next()),
                sent -> ack.chain().equals(sent.chain) && sent.number == ack.next() - 1 && !sent.isRepeat,
                arrival.minus(ack.waitedMillis(), 0));
    }

    void onTaken(Taken taken, Moment arrival) {
        onStored(
                sent -> sent.chain == null && sent.number <= taken.bytes(),
                sent -> sent.number == taken.bytes(),
                arrival.minus(taken.waitedMillis(), 0));
    }

    /** Lets the budget draw its conclusions from a message that is overdue. */
    void poll(Now now) {
        oldest(sent -> sent.chain == null).ifPresent(page -> {
            if (now.since(Math.max(page.sentAt(), confirmedAt)) >= PAGE_STALL_MILLIS) {
                lastStuckPage = count;
                unconfirmed.stream().filter(sent -> sent.chain == null).forEach(this::release);
            }
        });
        oldest(_ -> true).ifPresent(flight -> budget.onWaiting(flight, now));
    }

    boolean hasStuckPages() {
        return unconfirmed.stream()
                .takeWhile(sent -> sent.ordinal <= lastStuckPage)
                .anyMatch(sent -> sent.chain == null);
    }

    /** The oldest that takes room in the budget. */
    Optional<LinkControl.Flight> oldestFrame() {
        return oldest(sent -> sent.chain != null);
    }

    /** Gives back the room of that chain's frames, and of earlier chains'. */
    void releaseFrames(FrameChainId chain) {
        unconfirmed.stream()
                .filter(sent -> sent.isFrameBefore(chain, Long.MAX_VALUE))
                .forEach(this::release);
    }

    void releaseAll() {
        unconfirmed.forEach(this::release);
    }

    private Sent add(@Nullable FrameChainId chain, long number, int bytes, Now now) {
        var sent = new Sent(++count, chain, number);
        sent.flight = bytes > 0 ? budget.onSent(bytes, now) : null;
        unconfirmed.add(sent);
        return sent;
    }

    private void onStored(Predicate<Sent> isStored, Predicate<Sent> isTimed, Moment confirmed) {
        if (!getsReceipts) {
            unconfirmed.stream().filter(isStored.and(isTimed)).forEach(sent -> deliver(sent, confirmed));
            unconfirmed.stream().filter(isStored).forEach(this::release);
            unconfirmed.removeIf(isStored);
        }
    }

    private Optional<LinkControl.Flight> oldest(Predicate<Sent> isMeant) {
        for (Sent sent : unconfirmed) {
            if (sent.flight != null && isMeant.test(sent)) {
                return Optional.of(sent.flight);
            }
        }
        return Optional.empty();
    }

    private void deliver(Sent sent, Moment confirmed) {
        confirmedAt = confirmed.latest();
        if (sent.flight != null) {
            budget.onDelivered(sent.flight, confirmed);
            sent.flight = null;
        }
    }

    private void release(Sent sent) {
        if (sent.flight != null) {
            budget.onAbandoned(sent.flight);
            sent.flight = null;
        }
    }
}
