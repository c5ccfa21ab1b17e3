package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import skycube.testing.Ports;

/** Three real processes joined by proxies, their producers, and a plain record of every receipt to hold them to. */
final class TestSite implements AutoCloseable {
    /** No test is about speed. This only ends one that is stuck. */
    private static final Duration PATIENCE = Duration.ofSeconds(120);

    final List<NodeProcess> nodes = new ArrayList<>();
    final int[] ports = {Ports.take(), Ports.take(), Ports.take()};
    private final Proxy[][] proxies = new Proxy[3][3];
    private final Map<Long, Long> positionsByBatch = new ConcurrentSkipListMap<>();
    private final AtomicLong batches = new AtomicLong();
    private final AtomicLong late = new AtomicLong();
    private final AtomicBoolean isLoaded = new AtomicBoolean();
    private final List<CompletableFuture<?>> producers = new ArrayList<>();

    /** Starts all three, and waits until they serve. */
    TestSite(Path folder, String... options) throws Exception {
        TestKeys.make(folder.resolve("keys.p12"));
        for (int from = 0; from < 3; from++) {
            int[] seen = ports.clone();
            for (int to = 0; to < 3; to++) {
                proxies[from][to] = new Proxy(ports[to]);
                seen[to] = from == to ? ports[to] : proxies[from][to].port();
            }
            nodes.add(new NodeProcess(from, folder, seen, List.of(options)));
        }
        startAll();
        awaitAllServing();
    }

    /** Its nodes obey {@link NodeProcess#setDisk}. */
    static TestSite onFaultyDisks(Path folder, String... options) throws Exception {
        var all = new ArrayList<>(FaultyDiskAgent.install(folder));
        all.addAll(List.of(options));
        return new TestSite(folder, all.toArray(String[]::new));
    }

    void startAll() throws IOException {
        for (NodeProcess node : nodes) {
            node.start();
        }
    }

    NodeProcess leader() throws Exception {
        var found = new ArrayList<NodeProcess>();
        await("one leader", () -> {
            found.clear();
            nodes.stream().filter(node -> node.health().startsWith("LEADER")).forEach(found::add);
            return found.size() == 1;
        });
        return found.getFirst();
    }

    List<NodeProcess> others(NodeProcess node) {
        return nodes.stream().filter(other -> other != node).toList();
    }

    /** Stops the calls that one node makes to another, and their replies. */
    void cut(NodeProcess from, NodeProcess to) {
        proxies[from.number][to.number].setCut(true);
    }

    /** Breaks the connections that one node has made to another. New ones work. */
    void resetConnections(NodeProcess from, NodeProcess to) throws IOException {
        proxies[from.number][to.number].reset();
    }

    void isolate(NodeProcess node) {
        for (NodeProcess other : others(node)) {
            cut(node, other);
            cut(other, node);
        }
    }

    /** From now on, the address at which one node looks for another leads to the third argument. */
    void redirect(NodeProcess from, NodeProcess to, NodeProcess reached) {
        proxies[from.number][to.number].redirect(ports[reached.number]);
    }

    void heal() {
        Arrays.stream(proxies).flatMap(Arrays::stream).forEach(proxy -> proxy.setCut(false));
    }

    /** Sends a new batch to one node, once, and returns the reply. */
    String offer(NodeProcess node, int records, int pathLetters) {
        long batch = batches.incrementAndGet();
        return attempt(node, "once" + batch, batch, System.currentTimeMillis(), records, pathLetters, PATIENCE);
    }

    /** Saves that many small batches, at whichever node takes them. */
    void save(int count) throws Exception {
        for (int i = 0; i < count; i++) {
            deliver("main", System.currentTimeMillis(), 10, 40);
        }
    }

    /** Saves about that many megabytes, which do not compress. */
    void saveMegabytes(int count) throws Exception {
        for (int i = 0; i < count; i++) {
            deliver("bulk", System.currentTimeMillis(), 1_000, 1_400);
        }
    }

    void startLoad() throws Exception {
        startLoad(3);
    }

    /** From now on that many producers each have a batch due every 200 ms, and send any backlog in order. */
    void startLoad(int producerCount) throws Exception {
        isLoaded.set(true);
        for (int i = 0; i < producerCount; i++) {
            String name = "p" + i;
            producers.add(CompletableFuture.runAsync(
                    () -> produce(name), task -> Thread.ofPlatform().daemon().start(task)));
        }
        awaitReceipts(30);
    }

    void stopLoad() {
        isLoaded.set(false);
        producers.forEach(CompletableFuture::join);
    }

    void awaitReceipts(int more) throws Exception {
        int goal = positionsByBatch.size() + more;
        await(more + " more receipts", () -> positionsByBatch.size() >= goal);
    }

    void awaitAllServing() throws Exception {
        await("all three to serve", () -> nodes.stream().allMatch(NodeProcess::isServing));
    }

    void awaitHealth(NodeProcess node, String words) throws Exception {
        await("n" + node.number + " to say '" + words + "'", () -> node.health().contains(words));
    }

    /** For longer than several elections would take, these nodes neither serve nor give a receipt. */
    void assertStandstill(List<NodeProcess> waiting) throws InterruptedException {
        for (int round = 0; round < 40; round++) {
            for (NodeProcess node : waiting) {
                assertThat(node.isServing()).as("n%d serves", node.number).isFalse();
                assertThat(offer(node, 1, 4)).startsWith("UNAVAILABLE");
            }
            Thread.sleep(250);
        }
    }

    /** For a test in which the operator has given them up. */
    void forgetReceipts() {
        positionsByBatch.clear();
    }

    /** A second process for that node, on a folder and a port of its own, which the others do not dial. */
    NodeProcess twinOf(NodeProcess node, Path folder) throws IOException {
        Files.copy(
                node.folder.resolveSibling("keys.p12"),
                Files.createDirectories(folder).resolve("keys.p12"));
        int[] seen = ports.clone();
        seen[node.number] = Ports.take();
        return new NodeProcess(node.number, folder, seen, List.of());
    }

    long lateRecords() {
        return late.get();
    }

    void assertEveryNodeHasEveryReceiptOnce() throws Exception {
        stopLoad();
        awaitAllServing();
        assertHaveEveryReceiptOnce(nodes);
    }

    void assertHaveEveryReceiptOnce(List<NodeProcess> holders) throws Exception {
        save(1);
        long through = Collections.max(positionsByBatch.values());
        var copies = new ArrayList<Map<Long, Long>>();
        for (NodeProcess node : holders) {
            copies.add(positionsByBatch(node, through));
        }
        assertThat(copies.getFirst()).containsAllEntriesOf(positionsByBatch);
        assertThat(copies).containsOnly(copies.getFirst());
    }

    /** Fails if a batch is there twice. */
    Map<Long, Long> positionsByBatch(NodeProcess node, long through) throws Exception {
        await("n" + node.number + " to reach " + through, () -> Long.parseLong(node.ask("heard")) >= through);
        String reply = node.ask("batches " + through);
        assertThat(reply).startsWith("BATCHES");
        return Arrays.stream(reply.split(" "))
                .skip(1)
                .map(pair -> pair.split(":"))
                .collect(Collectors.toMap(pair -> Long.parseLong(pair[1]), pair -> Long.parseLong(pair[0])));
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("waited in vain for " + what + "; the nodes say "
                        + nodes.stream().map(NodeProcess::health).toList() + ", and more in "
                        + nodes.getFirst().logFile());
            }
            Thread.sleep(100);
        }
    }

    @Override
    public void close() throws IOException {
        isLoaded.set(false);
        nodes.forEach(NodeProcess::kill);
        for (Proxy[] row : proxies) {
            for (Proxy proxy : row) {
                proxy.close();
            }
        }
    }

    private void produce(String name) {
        try {
            for (long due = System.currentTimeMillis(); isLoaded.get(); ) {
                Thread.sleep(Math.max(0, due - System.currentTimeMillis()));
                late.addAndGet(deliver(name, due, 20, 40));
                due += Math.clamp(System.currentTimeMillis() - due, 200, 1_000);
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    /** Tries node after node, and returns how many records were late. */
    private int deliver(String producer, long time, int records, int pathLetters) throws Exception {
        long batch = batches.incrementAndGet();
        var next = new AtomicLong(batch);
        var reply = new String[1];
        await("a receipt for batch " + batch, () -> {
            NodeProcess node = nodes.get((int) (next.getAndIncrement() % 3));
            reply[0] = attempt(node, producer, batch, time, records, pathLetters, Duration.ofSeconds(3));
            return reply[0].startsWith("SAVED");
        });
        return Integer.parseInt(reply[0].split(" ")[2]);
    }

    private String attempt(
            NodeProcess node, String producer, long batch, long time, int records, int letters, Duration patience) {
        String reply = node.ask("append %s %d %d %d %d".formatted(producer, batch, time, records, letters), patience);
        assertThat(reply).doesNotStartWith("CONFLICT").doesNotStartWith("ERROR");
        if (reply.startsWith("SAVED")) {
            positionsByBatch.put(batch, Long.parseLong(reply.split(" ")[1]));
        }
        return reply;
    }
}
