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
import skycube.app.Clock;
import skycube.app.Failure;
import skycube.app.FormatWatch;
import skycube.app.Halt;
import skycube.app.Node;
import skycube.app.SpillCollector;
import skycube.app.alerts.AlertService;
import skycube.app.alerts.HubFeed;
import skycube.app.answers.AnswerPages;
import skycube.app.http.HttpServer;
import skycube.app.link.LinkListener;
import skycube.app.link.LinkLoop;
import skycube.app.link.LongTurnPulse;
import skycube.cube.CorruptException;
import skycube.hub.Hub;
import skycube.hub.model.Capacity;
import skycube.hub.model.HubParts;
import skycube.hub.model.Store;
import skycube.wire.NodeDirectory;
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

    static HubProcess start(Node node, WarmUp warmUp, Consumer<Hub> applyOptions)
            throws IOException, InterruptedException {
        var loop = new LinkLoop(cause -> {
            new StoreFolder(node.data().path()).noteIfDamage(cause);
            Halt.because(cause);
        });
        var reserve = DiskReserve.of(node.data().path());
        SpillCollector.start(node.data().path(), reserve::spareBytes);
        Hub hub = recover(node, loop, reserve);
        applyOptions.accept(hub);
        var sql = HubSql.of(new HubCaller(loop, hub, reserve));
        var alerts = new AlertService(node, new HubFeed(hub, sql.standing()::follow), hub.store());
        warmUp.await();
        var addresses = node.topology().hub(node.name());
        new LinkListener(loop, node.listenOn(addresses.link()), node.linkTls(hub::fleet, hub::isStillNeeded));
        var directory = new NodeDirectory(
                hub, node::asHub, peer -> hub.fleet().site(peer).isEmpty());
        loop.start(directory);
        FormatWatch.start(node.data(), () -> hub.fleet().format());
        LongTurnPulse.start(loop);
        alerts.start(loop);
        SqlWarmUp.start(sql, addresses.postgres().isPresent());
        var pages = AnswerPages.start(
                hub::schema,
                Runtime.getRuntime().maxMemory() / 4,
                node.data().path().resolve("cursors"));
        var http = node.serve(HubRoutes.of(node, sql, pages, alerts.reports(), directory::byPeer));
        LOG.info(
                "Hub {} takes links on {} and serves {}",
                node.name(),
                addresses.link(),
                node.topology().url(addresses.http()));
        return new HubProcess(http);
    }

    /** All that a hub stores is also at the other hub or the sites, so a damaged store costs only time. */
    private static Hub recover(Node node, LinkLoop loop, DiskReserve reserve) throws IOException {
        var folder = new StoreFolder(node.data().path());
        try {
            return open(node, loop, RocksStore.open(folder, reserve));
        } catch (CorruptException damage) {
            LOG.error(
                    "The store is damaged. Moving it to {} and catching up from the others", folder.setAside(), damage);
            return open(node, loop, RocksStore.open(folder, reserve));
        }
    }

    private static Hub open(Node node, LinkLoop loop, RocksStore store) {
        try {
            var hub = new Hub(parts(node, loop, store), Clock.now());
            store.onDamage(Halt::because);
            return hub;
        } catch (TopologyRefusedException e) {
            throw new Failure(String.valueOf(e.getMessage()));
        } catch (CorruptException e) {
            store.close();
            throw e;
        }
    }

    static HubParts parts(Node node, LinkLoop loop, Store store) {
        var runtime = Runtime.getRuntime();
        return new HubParts(
                node.topology().layout(),
                node.name(),
                store,
                node.credentials().catalogKeys(),
                node.dialer(loop),
                new LearningCodec(LearningCodec.DEFAULT_MEMORY_BYTES, decodingLimit(runtime.maxMemory())),
                threadsNamed("answers-"),
                new SplittableRandom(new SecureRandom().nextLong()),
                runtime.maxMemory() / 4,
                Capacity.USUAL.within(runtime.maxMemory()),
                node.topology().retention().finalsMillis(node.isFromFirstRelease()),
                wakingUp(loop, threadsNamed("decoder-")));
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
                Math.max(heapBytes / 4, LEAST_DECODING_BYTES),
                MAX_DECODING_MILLIS,
                () -> threads.getCurrentThreadCpuTime() / 1_000_000,
                DecodingHeapCheck.ofThisProcess());
    }
}
