package skycube.site.log;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.log.port.Tunnel;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.site.log.state.SiteSettings;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;
import skycube.wire.TopologyRefusedException;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/**
 * A process that runs the log and nothing else. It answers numbered lines on its standard input, and ends with it.
 * Arguments: its number, the site's folder, and the port at which it finds each of the three nodes.
 */
final class NodeMain implements SiteLog.Listener {
    static final int FATAL_EXIT = 70;
    static final int REFUSED_EXIT = 2;

    private static final Schema NARROW =
            new Schema("requests", Schema.CDN.fields().subList(0, 2), List.of());

    private final ReplicatedLog log;
    private volatile long heard;
    private volatile long discardedFrom = Long.MAX_VALUE;
    private volatile long skewMillis;
    private volatile long neededFrom = Long.MAX_VALUE;
    private volatile long rolledUpBefore = Long.getLong("rolledUpBefore", Long.MAX_VALUE);
    private volatile boolean isListenerStuck;

    private NodeMain(int number, Path site, List<LogConfig.Member> members) throws Exception {
        TestKeys tls = TestKeys.load(site.resolve("keys.p12"));
        var config = new LogConfig(
                members.get(number).name(),
                members,
                site.resolve("n" + number),
                Files.exists(site.resolve("narrow" + number)) ? NARROW : Schema.CDN,
                tls.keys(),
                tls.trust(),
                SiteSettings.INITIAL.with(new SiteSettings(Map.of(
                        SiteSettings.Key.RECORDS, 1_000 * retentionSeconds(site.resolve("retention" + number))))),
                () -> neededFrom,
                () -> rolledUpBefore,
                () -> 0,
                this,
                (_, _, _) -> new byte[0],
                (_, _, _) -> new byte[0],
                NodeMain::halt);
        Path fullSign = site.resolve("full" + number);
        log = ReplicatedLog.open(
                config,
                new LogEnvironment(
                        () -> System.currentTimeMillis() + skewMillis,
                        () -> Files.exists(fullSign),
                        site.resolve("hints" + number),
                        Long.getLong("checkpointBytes", 32 << 20),
                        4 << 20));
        log.serveTunnelsWith(tunnel -> tunnel.close("served by n" + number));
        var _ = Executors.newSingleThreadScheduledExecutor()
                .scheduleWithFixedDelay(this::passCopyCheck, 0, 200, TimeUnit.MILLISECONDS);
    }

    /** These sites have no hubs, so this stands in for one that finds no fault with a log on copied folders. */
    private void passCopyCheck() {
        log.hubCheckResults()
                .uncheckedStarts(log.history(), log.catalog())
                .forEach(start ->
                        log.note(new HubCheckResults(0, Optional.empty(), 0, new RestoredLogVerdict(start.id(), 0))));
    }

    public static void main(String[] arguments) throws Throwable {
        leaveProcessGroup();
        List<LogConfig.Member> members = IntStream.range(0, 3)
                .mapToObj(i -> new LogConfig.Member("n" + i, "127.0.0.1", Integer.parseInt(arguments[2 + i])))
                .toList();
        var node = new NodeMain(Integer.parseInt(arguments[0]), Path.of(arguments[1]), members);
        var threads = Executors.newCachedThreadPool();
        new BufferedReader(new InputStreamReader(System.in, UTF_8))
                .lines()
                .forEach(line -> threads.execute(() -> {
                    String[] words = line.split(" ");
                    System.out.println(words[0] + " " + node.answer(Arrays.copyOfRange(words, 1, words.length)));
                }));
        Runtime.getRuntime().halt(0);
    }

    /**
     * The same for the same arguments. Each record bears the batch's number, and a path of that many random letters.
     */
    static Batch batch(long number, long time, int records, int pathLetters) {
        var random = new SplittableRandom(number);
        var builder = new BatchBuilder(Schema.CDN);
        byte[] noise = new byte[pathLetters * 3 / 4];
        for (int i = 0; i < records; i++) {
            random.nextBytes(noise);
            builder.add(
                    time, "d" + random.nextInt(100), "/" + Base64.getEncoder().encodeToString(noise), 200, number, i);
        }
        return builder.build();
    }

    @Override
    public void onReset(long position, long sealedBefore) {
        heard = position;
    }

    @Override
    public void discardFrom(long sealedBefore) {
        discardedFrom = Math.min(discardedFrom, sealedBefore);
    }

    @Override
    public void onBatch(PositionedBatch batch) {
        while (isListenerStuck) {
            LockSupport.parkNanos(10_000_000);
        }
        onSeal(batch.position(), batch.sealedBefore());
    }

    @Override
    public void onSeal(long position, long sealedBefore) {
        if (position != heard + 1) {
            halt(new AssertionError("the listener heard of position " + position + " after " + heard));
        }
        heard = position;
    }

    /** Returns why the tunnel ended. */
    private String openTunnel(String peer) {
        try (Tunnel tunnel =
                Objects.requireNonNull(log.tunnelsToPeers().get(peer)).get()) {
            return "read " + tunnel.input().read();
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private String answer(String[] words) {
        try (var _ = words[0].equals("append") ? log.expect() : null) {
            return switch (words[0]) {
                case "append" -> append(words);
                case "health" -> log.health().role() + " " + log.health().detail();
                case "heard" -> String.valueOf(heard);
                case "discarded" -> String.valueOf(discardedFrom);
                case "losses" ->
                    String.valueOf(log.history().epochs().stream()
                            .filter(epoch -> epoch.lossAccepted())
                            .count());
                case "copies" ->
                    String.valueOf(log.history().epochs().stream()
                            .filter(epoch -> epoch.beganOnCopies())
                            .count());
                case "sealed" -> String.valueOf(log.figures().sealedBefore());
                case "keptFrom" -> String.valueOf(log.records().keptFrom());
                case "batches" -> batches(Long.parseLong(words[1]));
                case "disk" -> FaultyDisk.set(Arrays.copyOfRange(words, 1, words.length));
                case "skew" -> String.valueOf(skewMillis = Long.parseLong(words[1]));
                case "need" -> String.valueOf(neededFrom = Long.parseLong(words[1]));
                case "rolledUp" -> String.valueOf(rolledUpBefore = Long.parseLong(words[1]));
                case "retention" -> String.valueOf(log.settings().retention().recordsMillis() / 1_000);
                case "stick" -> String.valueOf(isListenerStuck = Boolean.parseBoolean(words[1]));
                case "tunnel" -> openTunnel(words[1]);
                case "slowly" -> appendSlowly(Long.parseLong(words[1]));
                case "remember" -> remember(Long.parseLong(words[1]));
                case "vote" -> vote();
                default -> throw new IllegalArgumentException(words[0]);
            };
        } catch (RuntimeException e) {
            e.printStackTrace();
            return "ERROR " + e;
        }
    }

    private String append(String[] words) {
        long number = Long.parseLong(words[2]);
        Batch batch = batch(number, Long.parseLong(words[3]), Integer.parseInt(words[4]), Integer.parseInt(words[5]));
        var submission = new SiteLog.Submission(new SiteLog.Sender(words[1], number, 0), batch, List.of(), 0);
        return switch (log.append(submission).join()) {
            case Receipt receipt -> "SAVED " + receipt.position() + " " + receipt.late();
            case Conflict conflict -> "CONFLICT " + conflict.newestSequence();
            case Refusal refusal -> refusal.trouble() + " " + refusal.detail();
            case SiteLog.Outcome other -> throw new AssertionError("a named batch got " + other);
        };
    }

    /**
     * A nameless batch, punctual when it arrives, that takes this long to parse. Returns how many records were late.
     */
    private String appendSlowly(long millis) {
        try (var _ = log.expect()) {
            var submission =
                    new SiteLog.Submission(null, batch(0, System.currentTimeMillis() - 1_900, 10, 4), List.of(), 0);
            return new CompletableFuture<SiteLog.Submission>()
                                    .completeOnTimeout(submission, millis, TimeUnit.MILLISECONDS)
                                    .thenCompose(log::append)
                                    .join()
                            instanceof Receipt receipt
                    ? "LATE " + receipt.late()
                    : "REFUSED";
        }
    }

    /** Position and number of each batch, once its content has been checked. */
    private String batches(long throughPosition) {
        var text = new StringBuilder("BATCHES");
        log.records().scan(new Span(0, Long.MAX_VALUE), throughPosition, booked -> {
            Batch batch = booked.batch();
            long number = batch.integers(Schema.CDN.fields().get(3))[0];
            int letters = batch.texts(Schema.CDN.fields().get(1)).text(0).length() - 1;
            Batch expected = batch(number, batch.times()[0], batch.size(), letters);
            if (!Arrays.equals(BatchCodec.encode(batch), BatchCodec.encode(expected))) {
                throw new IllegalStateException("batch " + number + " has changed");
            }
            text.append(' ').append(booked.position()).append(':').append(number);
        });
        return text.toString();
    }

    /** Has the log commit a request for its own newest mark. */
    private String vote() {
        SealDigest sealDigest = log.newestMark();
        VoteReply reply = log.vote(new VoteRequest.ReadLog(1, List.of(sealDigest.sealedBefore())))
                .join();
        return String.valueOf(((VoteReply.LogRead) reply).found().contains(sealDigest));
    }

    private String remember(long id) {
        var definition = new QueryDefinition(
                id, "q" + id, "SELECT 1", new WindowSeries(5_000, 5_000, 0), 5_000, false, "", 0, false);
        boolean isKnown = log.catalog().has(definition);
        log.remember(SignedEntry.unsigned(List.of(definition)));
        return String.valueOf(isKnown);
    }

    /**
     * When the shell that began a process group ends, the kernel hangs up on a paused member and wakes it. In a group of
     * its own, that befalls a node only when the test has gone. Ignoring the hang-up would still cut the pause short.
     */
    private static void leaveProcessGroup() throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle setpgid = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpgid"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        if ((int) setpgid.invokeExact(0, 0) != 0) {
            throw new IllegalStateException("cannot begin a process group");
        }
    }

    /** The file stands for a topology that differs from the other nodes'. */
    private static long retentionSeconds(Path file) throws IOException {
        return Files.exists(file) ? Long.parseLong(Files.readString(file)) : Long.getLong("retention", 86_400);
    }

    private static void halt(Throwable cause) {
        cause.printStackTrace();
        boolean isRefused = cause instanceof ForeignLogException || cause instanceof TopologyRefusedException;
        Runtime.getRuntime().halt(isRefused ? REFUSED_EXIT : FATAL_EXIT);
    }
}
