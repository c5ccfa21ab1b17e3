package skycube.site.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import skycube.cube.Batch;
import skycube.cube.BatchBuilder;
import skycube.cube.BatchCodec;
import skycube.cube.FileOperations;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.site.CommittedRecords;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.LogState;

/** A made-up history of a log, the disks of nodes that apply it, and a plain list of its batches to hold them to. */
abstract class SegmentFixture {
    static final long START = 1_800_000_000_000L;
    static final Span ALWAYS = new Span(0, Long.MAX_VALUE);

    @TempDir
    Path folder;

    final List<Command> history = new ArrayList<>();
    final List<PositionedBatch> booked = new ArrayList<>();
    long sealed = START;

    /** One node's disk. */
    final class Node {
        final SegmentFolder segments;
        final SegmentStore store;
        final CheckpointFile checkpoints;
        final Path checkpointFile;
        LogState state;
        int applied;

        Node(String name) throws IOException {
            segments = new SegmentFolder(folder.resolve(name).resolve("records"));
            store = new SegmentStore(segments, Schema.CDN);
            checkpointFile = folder.resolve(name).resolve("checkpoint");
            checkpoints = new CheckpointFile(checkpointFile, store, segments);
            Checkpoint checkpoint = checkpoints.load();
            state = checkpoint.state();
            applied = (int) checkpoint.index() + 1;
        }

        Node catchUp() {
            for (; applied < history.size(); applied++) {
                state.apply(history.get(applied));
                state.endEntry();
            }
            return this;
        }

        Node checkpoint() throws IOException {
            checkpoints.save(checkpoints.draft(1, applied - 1, state));
            return this;
        }

        SegmentRepairer menderFrom(Node... peers) {
            List<SegmentRepairer.Source> sources = Stream.of(peers)
                    .<SegmentRepairer.Source>map(peer -> (name, offset) ->
                            FileOperations.read(peer.segments.file(name), offset, SegmentRepairer.CHUNK_BYTES))
                    .toList();
            LongSupplier keptFrom = () -> Stream.of(peers)
                    .mapToLong(peer -> peer.store.keptFrom())
                    .max()
                    .orElse(0);
            return new SegmentRepairer(store, segments, () -> sources, keptFrom);
        }

        Path file(int number) {
            return segments.file(store.contents().get(number).name());
        }
    }

    /** An empty node that has just adopted that one's checkpoint. */
    Node adopting(Node source) throws IOException {
        new Node("b").checkpoints.install(Files.readAllBytes(source.checkpointFile));
        return new Node("b");
    }

    void extendHistory(SplittableRandom random, int count) {
        for (int i = 0; i < count; i++) {
            if (history.isEmpty() || random.nextInt(6) == 0) {
                history.add(new Command.Seal(sealed += 5_000L * random.nextInt(1, 10), 0));
                continue;
            }
            var builder = new BatchBuilder(Schema.CDN);
            for (int left = random.nextInt(1, 8); left > 0; left--) {
                long offset = random.nextInt(20) == 0 ? random.nextLong(600_000) : random.nextLong(-2_000, 12_000);
                builder.add(sealed + offset, "d" + random.nextInt(9), "/", 200, random.nextInt(1_000), 1);
            }
            Batch batch = builder.build();
            history.add(new Command.Save(new SiteLog.Submission(null, batch, List.of(), 0), BatchCodec.encode(batch)));
            booked.add(new PositionedBatch(history.size(), sealed, batch));
        }
    }

    void assertAnswers(CommittedRecords records, Span span, long through) {
        var expected = new LinkedHashSet<String>();
        var slices = new TreeSet<Long>();
        long late = 0;
        for (PositionedBatch batch : booked) {
            for (int i = 0; i < batch.batch().size(); i++) {
                if (span.contains(batch.time(i))) {
                    slices.add(Span.sliceOf(batch.time(i)));
                }
                if (span.contains(batch.time(i)) && batch.position() <= through) {
                    expected.add(describe(batch));
                    late += batch.batch().times()[i] < batch.sealedBefore() ? 1 : 0;
                }
            }
        }
        var found = new ArrayList<String>();
        records.scan(span, through, batch -> found.add(describe(batch)));
        assertThat(found).containsExactlyElementsOf(expected);
        assertThat(records.late(span, through)).isEqualTo(late);
        assertThat(Arrays.stream(records.slices(span)).boxed().toList()).isEqualTo(List.copyOf(slices));
    }

    static String describe(PositionedBatch batch) {
        return batch.position() + " " + batch.sealedBefore() + " " + Arrays.hashCode(BatchCodec.encode(batch.batch()));
    }

    static List<byte[]> damagedCopies(byte[] bytes) {
        var copies = new ArrayList<byte[]>();
        for (int i = 0; i < bytes.length; i++) {
            copies.add(Arrays.copyOf(bytes, i));
            copies.add(bytes.clone());
            copies.getLast()[i] ^= (byte) (1 << i % 8);
        }
        return copies;
    }

    static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 4;
        Files.write(file, bytes);
    }
}
