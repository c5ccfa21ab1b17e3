package skycube.app.hub;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.CommandFailure;
import skycube.app.FormatVersionGuard;
import skycube.app.Halt;
import skycube.app.NodeSetup;
import skycube.app.SpillGcTrigger;
import skycube.app.SystemClock;
import skycube.app.alerts.AlertService;
import skycube.app.alerts.HubAnswerFeed;
import skycube.app.answers.AnswerPages;
import skycube.app.http.HttpServer;
import skycube.app.link.LinkListener;
import skycube.app.link.LinkLoop;
import skycube.cube.CorruptException;
import skycube.cube.SharedMemoryFolder;
import skycube.hub.Hub;
import skycube.hub.model.HeapShare;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.wire.NodeInfoEndpoint;
import skycube.wire.TopologyRefusedException;
import skycube.wire.codec.DecodingLimit;
import skycube.wire.codec.LearningCodec;

/** The parts of a running hub. It ends only with its process: a hub may be killed at any moment. */
record HubProcess(HttpServer http) {
    private static final Logger LOG = LoggerFactory.getLogger(HubProcess.class);

    /** A sound frame of long names has taken 3 s on a crowded machine. Only its own site waits for it. */
    private static final long MAX_DECODING_MILLIS = 30_000;

    /** Several times what the largest first report of a new chain takes. */
    private static final long LEAST_DECODING_BYTES = 256 << 20;

    static HubProcess start(NodeSetup node, WarmUp warmUp, Consumer<Hub> applyOptions)
            throws IOException, InterruptedException {
        var loop = new LinkLoop(cause -> {
            new StoreFolder(node.data().path()).noteIfDamage(cause);
            Halt.because(cause);
        });
        var diskGuard = FullDiskGuard.of(node.data().path());
        SpillGcTrigger.start(node.data().path(), diskGuard::spareBytes);
        SharedMemoryWriteMarker.inherit(SharedMemoryFolder.usual(), node.data().owner());
        Hub hub = recover(node, loop, diskGuard);
        applyOptions.accept(hub);
        var sql = OuterSqlComponents.of(new HubCaller(loop, hub, diskGuard));
        var alerts = new AlertService(node, new HubAnswerFeed(hub, sql.standing()), hub.store());
        warmUp.await();
        var addresses = node.topology().hub(node.name());
        new LinkListener(loop, node.listenOn(addresses.link()), node.linkTls(hub::fleet));
        var directory = new NodeInfoEndpoint(
                hub, node::asHub, peer -> hub.fleet().site(peer).isEmpty());
        var _ = loop.submit(now -> {
            hub.pinToThisThread();
            return now;
        });
        loop.start(directory);
        FormatVersionGuard.start(node.data(), () -> hub.fleet().format());
        loop.keepLinksWhileBusy(hub::onStillBusy);
        alerts.start(loop);

        var pages = AnswerPages.start(
                hub::schema,
                HeapShare.CURSORS.ofThisProcess(),
                node.data().path().resolve("cursors"));
        SqlWarmUp.start(sql, addresses.postgres().isPresent());
        var http = node.serve(HubRoutes.of(node, sql, pages, alerts.reports(), directory::byPeer));
        LOG.info(
                "Hub {} takes links on {} and serves {}",
                node.name(),
                addresses.link(),
                node.topology().url(addresses.http()));
        return new HubProcess(http);
    }

    /** All that a hub stores is also at the other hub or the sites, so a damaged store costs only time. */
    private static Hub recover(NodeSetup node, LinkLoop loop, FullDiskGuard diskGuard) throws IOException {
        var folder = new StoreFolder(node.data().path());
        try {
            return open(node, loop, RocksStore.open(folder, diskGuard));
        } catch (CorruptException damage) {
            LOG.error(
                    "The store is damaged. Moving it to {} and catching up from the others", folder.setAside(), damage);
            return open(node, loop, RocksStore.open(folder, diskGuard));
        }
    }

    private static Hub open(NodeSetup node, LinkLoop loop, RocksStore store) {
        try {
            var hub = new Hub(parts(node, loop, store), SystemClock.now());
            store.onDamage(Halt::because);
            return hub;
        } catch (TopologyRefusedException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()));
        } catch (CorruptException e) {
            store.close();
            throw e;
        }
    }

    static HubDependencies parts(NodeSetup node, LinkLoop loop, Store store) {
        var runtime = Runtime.getRuntime();
        return new HubDependencies(
                node.topology().layout(),
                node.name(),
                store,
                node.credentials().catalogKeys(),
                node.dialer(loop),
                new LearningCodec(LearningCodec.DEFAULT_MEMORY_BYTES, decodingLimit(runtime.maxMemory())),
                threadsNamed("answers-"),
                new SplittableRandom(new SecureRandom().nextLong()),
                HeapShare.WINDOW_TOTALS.ofThisProcess(),
                HubCapacity.USUAL.within(runtime.maxMemory()),
                node.topology().retention().finalsMillis(node.isFromFirstRelease()),
                wakingUp(loop, threadsNamed("decoder-")),
                node.credentials().history().givenUp());
    }

    /** The loop takes a turn after each task, instead of waiting for its next. */
    private static Executor wakingUp(LinkLoop loop, Executor threads) {
        return task -> threads.execute(() -> {
            task.run();
            var _ = loop.submit(now -> now);
        });
    }

    private static Executor threadsNamed(String prefix) {
        return Executors.newFixedThreadPool(
                Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 2, 15),
                Thread.ofPlatform().name(prefix, 0).daemon().factory());
    }

    private static DecodingLimit decodingLimit(long heapBytes) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return new DecodingLimit(
                Math.max(HeapShare.DECODING.of(heapBytes), LEAST_DECODING_BYTES),
                MAX_DECODING_MILLIS,
                () -> threads.getCurrentThreadCpuTime() / 1_000_000,
                DecodingHeapCheck.ofThisProcess());
    }
}
