package skycube.hub.answers.finals;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import skycube.cube.Now;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.model.Store;

/**
 * The windows whose final answers wait for a claim. They are grouped by what must be claimed, so that a turn's work does not
 * grow with the number of queries.
 */
final class FinalsAwaitingClaims {
    /** With the evaluation that follows, readers have the answer before the final one for 2 s at most. */
    private static final long OVERDUE_MILLIS = 1_700;

    /** @param sites those that count in the window */
    record Need(List<String> sites, List<String> drained, long windowEnd) {}

    /** @param encoded empty if the answer is not kept, and has to be made again */
    record Offer(PendingAnswer pending, List<Store.Change> encoded) {
        byte[] heading() {
            return ((Store.Put) encoded.getLast()).value();
        }
    }

    private record Arrival(PendingAnswer pending, Need need, long at) {}

    private final Map<Need, Map<PendingAnswer, Offer>> byNeed = new LinkedHashMap<>();
    /** The arrivals that are not yet overdue, the oldest first. */
    private final Queue<Arrival> arrivals = new PriorityQueue<>(Comparator.comparingLong(Arrival::at));

    private final Set<PendingAnswer> overdue = new HashSet<>();

    /** The needs that were met at the last {@link #take}. What is left of their offers waits only for its turn to be stored. */
    private final Set<Need> met = new HashSet<>();

    /** Whether its claim has taken so long that readers get the exact answer before it is final. */
    boolean isOverdue(PendingAnswer pending) {
        return overdue.contains(pending);
    }

    /** A window's first readers have already waited for the sites, and that time counts towards being overdue. */
    void add(Need need, Offer offer, Now now) {
        if (byNeed.computeIfAbsent(need, _ -> new LinkedHashMap<>()).put(offer.pending, offer) == null) {
            arrivals.add(new Arrival(offer.pending, need, offer.pending.answer().awaitedSince(now)));
        }
    }

    /** Removes and returns up to that many of the offers whose need is met. */
    List<Offer> take(Predicate<Need> isMet, int most) {
        var taken = new ArrayList<Offer>();
        met.clear();
        for (var waiting : byNeed.entrySet()) {
            if (isMet.test(waiting.getKey())) {
                met.add(waiting.getKey());
                List<Offer> offers = waiting.getValue().values().stream()
                        .limit(most - taken.size())
                        .toList();
                for (Offer offer : offers) {
                    waiting.getValue().remove(offer.pending);
                    overdue.remove(offer.pending);
                }
                taken.addAll(offers);
            }
        }
        byNeed.values().removeIf(Map::isEmpty);
        return taken;
    }

    /** Lets go of the answers that have waited too long for their claims, which would fill the heap in a long outage. Returns their windows. */
    List<PendingAnswer> takeOverdue(Now now) {
        var taken = new ArrayList<PendingAnswer>();
        while (!arrivals.isEmpty() && now.since(arrivals.element().at) >= OVERDUE_MILLIS) {
            Arrival late = arrivals.remove();
            if (!(byNeed.get(late.need) instanceof Map<PendingAnswer, Offer> offers)
                    || !offers.containsKey(late.pending)) {
                continue;
            }
            if (met.contains(late.need)) {
                arrivals.add(new Arrival(late.pending, late.need, now.elapsed()));
            } else {
                offers.put(late.pending, new Offer(late.pending, List.of()));
                overdue.add(late.pending);
                taken.add(late.pending);
            }
        }
        return taken;
    }

    /** Forgets the windows that were copied, given up or deleted meanwhile. */
    void dropClosed() {
        overdue.removeIf(pending -> !pending.isOpen());
        byNeed.values().forEach(offers -> offers.keySet().removeIf(pending -> !pending.isOpen()));
        byNeed.values().removeIf(Map::isEmpty);
    }
}
