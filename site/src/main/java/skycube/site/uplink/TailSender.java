package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.site.views.ExpiredException;
import skycube.site.views.RollUpPendingException;
import skycube.site.views.TooCostlyException;
import skycube.wire.OrderMessage.Gone;
import skycube.wire.OrderMessage.TooCostly;
import skycube.wire.TailMessage.TailPage;
import skycube.wire.TailMessage.TailPiece;
import skycube.wire.TailMessage.TailRequest;
import skycube.wire.pages.SortedPage;

/**
 * Loads the tails that the hubs want, and sends their pages when no frame needs the link. It lasts as long as the node
 * leads, across chains.
 */
final class TailSender {
    private static final Logger LOG = LoggerFactory.getLogger(TailSender.class);

    /** One is being sent to each hub, and one gets ready. */
    private static final int MOST_LOADS = 3;

    private static final long LEAST_LOAD_BYTES = 1 << 20;
    private static final long RETRY_MILLIS = 5_000;

    private final ReportSource reports;
    private final List<HubConnection> hubs;
    private final long loadBytes;
    private final List<TailLoad> loads = new ArrayList<>();

    /** Until these are forgotten, they keep their requests from being tried again. */
    private final List<TailLoad> failed = new ArrayList<>();

    private long retriedAt = Now.LONG_AGO;

    /** @param memoryBytes about what all its loads may hold together */
    TailSender(ReportSource reports, List<HubConnection> hubs, long memoryBytes) {
        this.reports = reports;
        this.hubs = hubs;
        loadBytes = Math.max(LEAST_LOAD_BYTES, memoryBytes / (2 * MOST_LOADS));
    }

    /** The log may have another history from now on. */
    void reset() {
        loads.forEach(TailLoad::cancel);
        loads.clear();
        failed.clear();
    }

    /**
     * Begins and ends loads.
     *
     * @param sealedBefore as of the cube's latest cut
     * @param epoch the log's newest
     */
    void poll(long sealedBefore, long epoch, Now now) {
        List<TailRequest> wanted = wanted();
        for (TailLoad load : List.copyOf(loads)) {
            load.failure().ifPresent(failure -> onFailed(load, failure, now));
            if (wanted.stream().noneMatch(load::serves)) {
                load.cancel();
                loads.remove(load);
            }
        }
        if (now.since(retriedAt) >= RETRY_MILLIS) {
            retriedAt = now.elapsed();
            failed.clear();
        }
        if (loads.size() < MOST_LOADS && loads.stream().allMatch(TailLoad::isDone)) {
            wanted.stream()
                    .filter(request -> request.window().end() <= sealedBefore && isUntried(request))
                    .flatMap(request -> reports.loadTail(request, epoch, loadBytes).stream())
                    .findFirst()
                    .ifPresent(loads::add);
        }
    }

    /** Sends pages while the link has room, to each hub in turn. Returns their bytes. */
    long send(Now now) {
        long bytes = 0;
        for (boolean hasSent = true; hasSent; ) {
            hasSent = false;
            for (HubConnection hub : hubs) {
                if (hub.isUp() && hub.sendPage(this::pieceFor, now).orElse(null) instanceof TailPage sent) {
                    bytes += sent.piece().page().size();
                    hasSent = true;
                }
            }
        }
        return bytes;
    }

    /** What has loaded and is not yet sent. */
    long backlogBytes() {
        return wanted().stream()
                .flatMap(request -> loadFor(request).map(load -> load.pagesFrom(request)).stream())
                .mapToLong(SortedPage::bytesOf)
                .sum();
    }

    /** Each hub's most urgent request comes before any other. */
    private List<TailRequest> wanted() {
        return Stream.concat(
                        hubs.stream()
                                .filter(HubConnection::isUp)
                                .flatMap(hub -> hub.tails().unsent().limit(1)),
                        hubs.stream()
                                .filter(HubConnection::isUp)
                                .flatMap(hub -> hub.tails().unsent().skip(1)))
                .toList();
    }

    private Optional<TailPiece> pieceFor(TailRequest request) {
        return loadFor(request).flatMap(load -> load.pieceFor(request));
    }

    private Optional<TailLoad> loadFor(TailRequest request) {
        return loads.stream().filter(load -> load.serves(request)).findFirst();
    }

    private boolean isUntried(TailRequest request) {
        return loadFor(request).isEmpty() && failed.stream().noneMatch(load -> load.serves(request));
    }

    private void onFailed(TailLoad load, Throwable failure, Now now) {
        loads.remove(load);
        failed.add(load);
        if (failure instanceof ExpiredException) {
            hubs.forEach(hub ->
                    hub.send(new Gone(load.request().view(), load.request().window()), now));
        } else if (failure instanceof TooCostlyException) {
            hubs.forEach(hub ->
                    hub.send(new TooCostly(load.request().view(), load.request().window()), now));
        } else if (!(failure instanceof RollUpPendingException)) {
            LOG.warn("The cube could not give a tail of {}: {}", load.request().window(), failure.toString());
        }
    }
}
