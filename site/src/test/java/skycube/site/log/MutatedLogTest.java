package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.CorruptException;
import skycube.cube.FileOperations;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.site.Retention;
import skycube.site.SiteLog.Rejection;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.log.raft.EntryId;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.Checkpoint;
import skycube.site.log.store.CheckpointFile;
import skycube.site.log.store.SegmentFolder;
import skycube.site.log.store.SegmentStore;
import skycube.testing.Slow;
import skycube.wire.ClusterLayout;
import skycube.wire.DeletedIds;
import skycube.wire.Fleet;
import skycube.wire.FleetSettings;
import skycube.wire.FleetSite;
import skycube.wire.LogHistory;
import skycube.wire.QueryDefinition;
import skycube.wire.SettingHistory;
import skycube.wire.SignedEntry;

/** Commands and checkpoints are changed at random and given good checksums. What is accepted must not stop a node later. */
class MutatedLogTest {
    private static final int SEEDS = Integer.getInteger("mutation.seeds", 3_000);
    private static final long START = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;

    @TempDir
    Path folder;

    @Test
    @Slow
    void whateverTheLeaderAcceptsCanBeAppliedReadAndCheckpointed() throws IOException {
        int accepted = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            byte[] command = mutatedCommand(new SplittableRandom(seed));
            if (isAccepted(command)) {
                accepted++;
                Node node = nodeWithHistory("node" + seed);
                node.apply(command);
                node.store.scan(
                        new Span(0, Long.MAX_VALUE), node.replica.summary().position(), _ -> {});
                var _ = Checkpoint.decode(node.checkpoint(), node.store);
                node.goOn();
            }
        }
        assertThat(accepted).isBetween(SEEDS / 10, SEEDS * 9 / 10);
    }

    @Test
    void aPeerCannotSealTimeOrBeginAnEpoch() {
        assertThat(List.of(
                        new Command.Seal(START, 0), new Command.Expire(START, 0), new Command.BeginEpoch(9, 9, START)))
                .noneMatch(command -> isAccepted(CommandCodec.encode(command)));
    }

    @Test
    void aFleetThatItsReadersWouldFailOnIsRefused() {
        Fleet lossWithoutEpoch =
                fleet().with(fleet().sites().getFirst().with(new FleetSite.DataLoss(START, START, LogHistory.EMPTY)));
        Fleet hubsWithoutList =
                fleet().withHistory(new SettingHistory(List.of(new SettingHistory.Entry(1, FleetSettings.HUBS, ""))));

        for (Fleet fleet : List.of(lossWithoutEpoch, hubsWithoutList)) {
            assertThat(isAccepted(CommandCodec.encode(new Command.Remember(SignedEntry.unsigned(List.of(fleet))))))
                    .isFalse();
        }
    }

    private static boolean isAccepted(byte[] command) {
        try {
            var _ = ForwardedCommands.decode(Schema.CDN, command);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Test
    @Slow
    void aCheckpointCountsAsDamagedOrCanBeBuiltOn() throws IOException {
        byte[] sound = nodeWithHistory("sound").checkpoint();
        int loaded = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Path own = Files.createDirectories(folder.resolve("node" + seed));
            Files.write(own.resolve("checkpoint"), withChecksum(mutated(sound, new SplittableRandom(seed))));
            var node = new Node(own);
            if (node.replica.summary().position() > 0) {
                loaded++;
                node.goOn();
            }
        }
        assertThat(loaded).isBetween(SEEDS / 10, SEEDS * 9 / 10);
    }

    @Test
    void anEntryOfANewerReleaseStopsTheNodeAndSaysWhatToDo() throws IOException {
        Node node = nodeWithHistory("node");
        Replica.Summary before = node.replica.summary();

        assertThatThrownBy(() -> node.apply(new byte[] {100}))
                .isInstanceOf(CorruptException.class)
                .hasMessageContainingAll("entry " + node.index, "newer release", "start this node with");
        assertThat(node.replica.summary()).isEqualTo(before);
        assertThat(node.replica.capture(node.file)).isEmpty();
    }

    private Node nodeWithHistory(String name) throws IOException {
        var node = new Node(Files.createDirectories(folder.resolve(name)));
        node.apply(new Command.BeginEpoch(1, 7, START));
        node.apply(new Command.Seal(START, 0));
        node.apply(settings());
        validCommands().forEach(node::apply);
        node.apply(new Command.Seal(START + 5_000, 0));
        return node;
    }

    private static Fleet fleet() {
        var layout = new ClusterLayout(
                Schema.CDN, List.of("h"), List.of(new ClusterLayout.Site(new SiteLocation("s", "eu"), "h")));
        return Fleet.draft(layout, DAY).founded(START);
    }

    private static List<Command> validCommands() {
        var query = new QueryDefinition(
                1, "q", "SELECT 1", new WindowSeries(5_000, 5_000, START), 1_000, false, "o", START, false);
        return List.of(
                save(new Sender("p", 1, 99), START - 1, START, START + 6_000),
                save(new Sender(Sender.MARK_PREFIX + "file", 1, 0)),
                new Command.Remember(SignedEntry.unsigned(List.of(fleet(), query, new DeletedIds(5, 9)))));
    }

    private static Command settings() {
        return new Command.Configure(SiteSettings.of(new Retention(DAY / 2, DAY, 2 * DAY), 5_000));
    }

    private static Command.Save save(Sender sender, long... times) {
        var builder = new BatchBuilder(Schema.CDN);
        for (long time : times) {
            builder.add(time, "example.com", "/" + time, 200, time % 7, 1);
        }
        var submission = new Submission(sender, builder.build(), List.of(new Rejection(7, "bad")), 1);
        return new Command.Save(submission, BatchCodec.encode(submission.batch()));
    }

    /** Half of the changes are made inside a batch, behind its checksum. */
    private static byte[] mutatedCommand(SplittableRandom random) {
        if (random.nextBoolean()) {
            Command.Save save = save(new Sender("p", 2, 99), START - 1, START + 5_000, START + 11_000);
            return CommandCodec.encode(
                    new Command.Save(save.submission(), withChecksum(mutated(save.encoded(), random))));
        }
        var commands = new ArrayList<>(validCommands());
        commands.add(save(new Sender("other", 1, 99), START + 5_000));
        return mutated(CommandCodec.encode(commands.get(random.nextInt(commands.size()))), random);
    }

    private static byte[] mutated(byte[] bytes, SplittableRandom random) {
        byte[] changed = bytes.clone();
        int at = random.nextInt(bytes.length);
        switch (random.nextInt(8)) {
            case 0 -> changed = Arrays.copyOf(bytes, Math.max(Integer.BYTES, at));
            case 1 -> Arrays.fill(changed, at, Math.min(bytes.length, at + random.nextInt(1, 10)), (byte) -1);
            case 2, 3 -> changed[at] = (byte) random.nextInt();
            default -> changed[at] ^= (byte) (1 << random.nextInt(8));
        }
        return changed;
    }

    private static byte[] withChecksum(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        return ByteBuffer.wrap(bytes)
                .putInt(end, FileOperations.checksum(bytes, 0, end))
                .array();
    }

    /** The real replica and files of one node, without Raft. */
    private static final class Node {
        final Replica replica = new Replica(Schema.CDN, (_, _) -> {}, _ -> {});
        final SegmentStore store;
        final CheckpointFile file;
        final Path path;
        long term = 1;
        long index;

        Node(Path folder) throws IOException {
            var segments = new SegmentFolder(folder.resolve("records"));
            store = new SegmentStore(segments, Schema.CDN);
            path = folder.resolve("checkpoint");
            file = new CheckpointFile(path, store, segments);
            replica.reset(file.load());
        }

        /** Uses every part of the state: a retry, a new batch, new settings, and seals that expire all of it. */
        void goOn() {
            term = replica.summary().epochTerm() + 1;
            apply(new Command.BeginEpoch(term, 8, START));
            validCommands().forEach(this::apply);
            apply(save(new Sender("new", 1, 99), START + 5_000));
            apply(settings());
            for (long time : new long[] {START + 10_000, START + DAY, START + 9 * DAY}) {
                apply(new Command.Seal(time, time));
            }
            assertThat(replica.capture(file)).isPresent();
        }

        byte[] checkpoint() throws IOException {
            file.save(replica.capture(file).orElseThrow().draft());
            return Files.readAllBytes(path);
        }

        void apply(Command command) {
            apply(CommandCodec.encode(command));
        }

        void apply(byte[] command) {
            RaftEntries.pack(index, List.of(command))
                    .forEach(entry -> replica.apply(new EntryId(term, ++index), entry));
        }
    }
}
