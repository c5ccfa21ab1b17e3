package skycube.hub.answers;

import java.util.ArrayDeque;
import java.util.Deque;
import skycube.hub.ledger.BoardId;
import skycube.hub.ledger.Ledger;
import skycube.hub.ledger.OutgoingSheet;
import skycube.wire.Message.SheetPart;
import skycube.wire.Message.SheetWanted;
import skycube.wire.Plain;

/** Cuts the sheets that the other hub wants into parts. They take turns, so that a small sheet does not wait for a flood's. */
final class SheetSender {
    private static final int PART_BYTES = 64_000;

    private record Transfer(SheetWanted request, OutgoingSheet sheet, int nextPart) {}

    private final Ledger ledger;
    private final long maxHeldBytes;
    private final Deque<SheetWanted> wanted = new ArrayDeque<>();
    private final Deque<Transfer> transfers = new ArrayDeque<>();

    SheetSender(Ledger ledger, long heapBytes) {
        this.ledger = ledger;
        maxHeldBytes = heapBytes / 16;
    }

    /** A new request for a sheet means that the other hub has given up the last. */
    void onWanted(SheetWanted request) {
        transfers.removeIf(transfer -> isForSameSheet(transfer.request, request));
        if (wanted.size() < 4 * SheetCopier.AT_ONCE) {
            wanted.add(request);
        }
    }

    void abandonAll() {
        wanted.clear();
        transfers.clear();
    }

    /** Copies the sheet that has waited longest, if there is memory for it. */
    void beginNext() {
        if (!wanted.isEmpty()
                && transfers.stream().mapToLong(one -> one.sheet.heapBytes()).sum() <= maxHeldBytes) {
            SheetWanted request = wanted.remove();
            ledger.copyOf(new BoardId(request.view(), request.window()), request.site())
                    .ifPresent(sheet -> transfers.add(new Transfer(request, sheet, 0)));
        }
    }

    boolean hasParts() {
        return !transfers.isEmpty();
    }

    SheetPart nextPart() {
        Transfer next = transfers.remove();
        byte[] bytes = Plain.compress(next.sheet.nextPart(PART_BYTES));
        if (!next.sheet.isSent()) {
            transfers.add(new Transfer(next.request, next.sheet, next.nextPart + 1));
        }
        return new SheetPart(next.request, next.nextPart, next.sheet.isSent(), bytes);
    }

    private static boolean isForSameSheet(SheetWanted a, SheetWanted b) {
        return a.view() == b.view() && a.window().equals(b.window()) && a.site().equals(b.site());
    }
}
