package skycube.hub.answers.copying;

import java.util.ArrayDeque;
import java.util.Deque;
import skycube.hub.ledger.OutgoingSiteTotals;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.model.HeapShare;
import skycube.wire.CopyMessage.SiteTotalsPart;
import skycube.wire.CopyMessage.SiteTotalsWanted;
import skycube.wire.StatelessValueCodec;

/** Cuts the sites' totals that the other hub wants into parts. They take turns, so that a small copy does not wait for a flood's. */
final class SiteTotalsSender {
    private static final int PART_BYTES = 64_000;

    private record Transfer(SiteTotalsWanted request, OutgoingSiteTotals siteTotals, int nextPart) {}

    private final SyncedWindows ledger;
    private final long maxHeldBytes;
    private final Deque<SiteTotalsWanted> wanted = new ArrayDeque<>();
    private final Deque<Transfer> transfers = new ArrayDeque<>();

    SiteTotalsSender(SyncedWindows ledger, long heapBytes) {
        this.ledger = ledger;
        maxHeldBytes = HeapShare.PEER_COPIES.of(heapBytes);
    }

    /** A new request for the same totals means that the other hub has given up the last. */
    void onWanted(SiteTotalsWanted request) {
        transfers.removeIf(transfer -> isForSameSiteTotals(transfer.request, request));
        if (wanted.size() < 4 * SiteTotalsCopier.AT_ONCE) {
            wanted.add(request);
        }
    }

    void abandonAll() {
        wanted.clear();
        transfers.clear();
    }

    /** Copies the totals that have waited longest, if there is memory for them. */
    void beginNext() {
        if (!wanted.isEmpty()
                && transfers.stream()
                                .mapToLong(one -> one.siteTotals.heapBytes())
                                .sum()
                        <= maxHeldBytes) {
            SiteTotalsWanted request = wanted.remove();
            ledger.copyOf(new WindowId(request.view(), request.window()), request.site())
                    .ifPresent(siteTotals -> transfers.add(new Transfer(request, siteTotals, 0)));
        }
    }

    boolean hasParts() {
        return !transfers.isEmpty();
    }

    SiteTotalsPart nextPart() {
        Transfer next = transfers.remove();
        byte[] bytes = StatelessValueCodec.compress(next.siteTotals.nextPart(PART_BYTES));
        if (!next.siteTotals.isSent()) {
            transfers.add(new Transfer(next.request, next.siteTotals, next.nextPart + 1));
        }
        return new SiteTotalsPart(next.request, next.nextPart, next.siteTotals.isSent(), bytes);
    }

    private static boolean isForSameSiteTotals(SiteTotalsWanted a, SiteTotalsWanted b) {
        return a.view() == b.view() && a.window().equals(b.window()) && a.site().equals(b.site());
    }
}
