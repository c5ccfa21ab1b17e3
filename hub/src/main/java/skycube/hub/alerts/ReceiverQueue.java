package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import skycube.cube.Now;

/** What one Alertmanager is owed. No step looks at more pages than it hands out. The {@link Outbox}'s lock guards it. */
final class ReceiverQueue {
    /** Pages that have fired or ended since it was last told of them, oldest first. */
    private final LinkedHashSet<Page> news = new LinkedHashSet<>();
    /** Each page that it may hold, with the elapsed time at which that was last sent, oldest first. */
    private final LinkedHashMap<Page, Long> sentAt = new LinkedHashMap<>();

    private final List<Page> underWay = new ArrayList<>();

    void onFired(Page page) {
        news.add(page);
    }

    /** The process before this one may have sent it, so it is due for renewal. */
    void onRestored(Page page) {
        sentAt.put(page, Now.LONG_AGO);
    }

    /** Of a page that it was never offered it need hear nothing, so an Alertmanager that is down causes no backlog. */
    void onEnded(Page page) {
        if (sentAt.containsKey(page)) {
            news.add(page);
        } else {
            news.remove(page);
        }
    }

    boolean owes(Page page) {
        return news.contains(page) || sentAt.containsKey(page);
    }

    int backlog() {
        return news.size();
    }

    /** News first, and then the renewals of pages that were last sent by that elapsed time. */
    List<Page> take(int most, long renewUpTo, Now now) {
        underWay.clear();
        while (underWay.size() < most && !news.isEmpty()) {
            send(news.removeFirst(), now);
        }
        while (underWay.size() < most
                && !sentAt.isEmpty()
                && sentAt.firstEntry().getValue() <= renewUpTo) {
            send(sentAt.firstEntry().getKey(), now);
        }
        return List.copyOf(underWay);
    }

    /** Returns the pages of the last {@link #take} that it needs no more: those that were sent as ended. */
    List<Page> onDelivered() {
        List<Page> done = underWay.stream()
                .filter(page -> page.isEnded && !news.contains(page))
                .toList();
        done.forEach(sentAt::remove);
        return done;
    }

    void onFailed() {
        underWay.reversed().forEach(news::addFirst);
    }

    private void send(Page page, Now now) {
        underWay.add(page);
        sentAt.putLast(page, now.elapsed());
    }
}
