package skycube.hub.tails;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.hub.links.TailRoutes;
import skycube.wire.TailMessage.TailCredit;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.TailMessage.TailsWanted;

/** The receiving end of one site's tails on one session, be it with that site or with the other hub. */
final class TailPageReceiver {
    private static final class Asked {
        final TailRequest request;
        long pages;
        byte[] end;

        Asked(TailRequest request) {
            this.request = request;
            end = request.from();
        }
    }

    private final TailRoutes.Way way;
    private final Map<TailId, Asked> asked = new LinkedHashMap<>();
    private long serials;
    private long receivedBytes;
    private long creditBytes;
    private boolean hasNews;

    TailPageReceiver(TailRoutes.Way way) {
        this.way = way;
    }

    boolean isThroughPeer() {
        return way.isThroughPeer();
    }

    boolean isIdle() {
        return asked.isEmpty() && !hasNews;
    }

    /** Asks for just those tails, each from where the store has it. */
    void ask(List<TailId> wanted, TailStore store, Now now) {
        hasNews |= asked.keySet().retainAll(wanted);
        for (TailId id : wanted) {
            if (!asked.containsKey(id)) {
                byte[] from = store.find(id).map(TailStore.Tail::end).orElse(new byte[0]);
                asked.put(
                        id,
                        new Asked(new TailRequest(
                                serials++, id.window().view(), id.window().window(), from)));
                hasNews = true;
            }
        }
        if (hasNews) {
            hasNews = false;
            way.send(
                    new TailsWanted(wanted.stream()
                            .map(id -> requireNonNull(asked.get(id)).request)
                            .toList()),
                    now);
        }
    }

    /** Lets so many bytes be on their way. The sender hears of it once it has used up half. */
    void allow(long bytes, Now now) {
        if (!asked.isEmpty() && bytes > 0 && creditBytes - receivedBytes <= bytes / 2) {
            creditBytes = receivedBytes + bytes;
            way.send(new TailCredit(creditBytes), now);
        }
    }

    /**
     * Counts a page, and returns the tail that it is the next of. Empty if that request has been withdrawn.
     *
     * @throws CorruptException if the sender had no credit for it, or has left a page out
     */
    Optional<TailId> onPage(TailPage page) {
        Optional<TailId> id = tailOf(page);
        if (receivedBytes >= creditBytes
                || (id.isPresent() && requireNonNull(asked.get(id.get())).pages++ != page.number())) {
            throw new CorruptException("it has sent a page of a tail out of turn");
        }
        receivedBytes += page.piece().page().size();
        return id;
    }

    Optional<TailId> tailOf(TailPage page) {
        return asked.entrySet().stream()
                .filter(one -> one.getValue().request.serial() == page.serial())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** The key from which on the sender has left nothing out before that page. Call it for each page, in their order. */
    byte[] keyBefore(TailId id, TailPage page) {
        Asked one = requireNonNull(asked.get(id));
        byte[] before = one.end;
        one.end = page.piece().page().end();
        return before;
    }

    /** No further page of the present request for that tail counts. */
    void withdraw(TailId id) {
        hasNews |= asked.remove(id) != null;
    }
}
