package skycube.shipper.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Disk;
import skycube.shipper.delivery.Batch;
import skycube.shipper.follow.Whereabouts;
import skycube.shipper.progress.ProgressTable;
import skycube.shipper.refusal.Refusal;

/**
 * All that a shipper remembers, in one file that is replaced whole.
 *
 * <pre>
 * magic, version  "SKYSHIP" 04
 * checksum        CRC-32C of what follows, in eight bytes
 * producer, sequence, site, body, progress, whereabouts, marks to set, marks to ask for, the backlog's start and end
 * </pre>
 *
 * <p>Version 3, which has no backlog, no empty logs and no first times of texts, is still read.
 *
 * @param site the only site that may save the body
 * @param body the batch of that sequence, compressed, which the site may or may not have; empty once it surely has
 * @param progress as it stands after that batch and the backlog
 * @param marksToSet the marks that the site must have before it is sent the body
 * @param marksToAsk the marks of files of new logs, for which the site must be asked before anything more is sent
 */
public record ShipperCheckpoint(
        String producer,
        long sequence,
        String site,
        byte[] body,
        ProgressTable progress,
        Whereabouts whereabouts,
        List<Long> marksToSet,
        List<Long> marksToAsk,
        Backlog.Range backlog) {

    private static final long MAGIC = 0x534b_5953_4849_5000L;
    private static final int VERSION = 4;
    private static final int OLDEST_VERSION = 3;
    private static final String FILE = "checkpoint";

    public static ShipperCheckpoint first(String producer) {
        return new ShipperCheckpoint(
                producer,
                0,
                Batch.NO_SITE,
                new byte[0],
                new ProgressTable(),
                new Whereabouts(),
                List.of(),
                new ArrayList<>(),
                Backlog.Range.EMPTY);
    }

    public boolean hasBatch() {
        return body.length > 0;
    }

    public ShipperCheckpoint withNextBatch(byte[] next, List<Long> marks) {
        return new ShipperCheckpoint(
                producer, sequence + 1, site, next, progress, whereabouts, marks, marksToAsk, backlog);
    }

    public ShipperCheckpoint withoutBatch() {
        return new ShipperCheckpoint(
                producer, sequence, site, new byte[0], progress, whereabouts, List.of(), marksToAsk, backlog);
    }

    public ShipperCheckpoint boundTo(String otherSite) {
        return new ShipperCheckpoint(
                producer, sequence, otherSite, body, progress, whereabouts, marksToSet, marksToAsk, backlog);
    }

    public ShipperCheckpoint withBacklog(Backlog.Range range) {
        return new ShipperCheckpoint(
                producer, sequence, site, body, progress, whereabouts, marksToSet, marksToAsk, range);
    }

    public static Optional<ShipperCheckpoint> load(Path folder) throws IOException {
        try {
            return Optional.of(decode(new ByteReader(Files.readAllBytes(folder.resolve(FILE)))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptException e) {
            throw new Refusal(
                    "%s is damaged, or of another version (%s). Delete it, and start with --from-end to send no line twice"
                            .formatted(folder.resolve(FILE), e.getMessage()));
        }
    }

    public static void delete(Path folder) throws IOException {
        Files.delete(folder.resolve(FILE));
        Disk.sync(folder);
    }

    public void save(Path folder) throws IOException {
        Disk.replace(folder.resolve(FILE), encode());
    }

    private byte[] encode() {
        var out = new ByteWriter().text(producer).varint(sequence).text(site).bytes(body);
        progress.write(out);
        whereabouts.write(out);
        out.list(marksToSet, out::fixed).list(marksToAsk, out::fixed);
        out.varint(backlog.start()).varint(backlog.end());
        byte[] content = out.toArray();
        return new ByteWriter()
                .fixed(MAGIC + VERSION)
                .fixed(checksum(content))
                .raw(content, 0, content.length)
                .toArray();
    }

    private static ShipperCheckpoint decode(ByteReader file) {
        long version = file.fixed() - MAGIC;
        if (version < OLDEST_VERSION || version > VERSION) {
            throw new CorruptException("it is no checkpoint of version " + OLDEST_VERSION + " to " + VERSION);
        }
        long expected = file.fixed();
        byte[] content = file.raw(file.remaining());
        if (checksum(content) != expected) {
            throw new CorruptException("expected checksum " + expected + ", found " + checksum(content));
        }
        var in = new ByteReader(content);
        return new ShipperCheckpoint(
                in.text(),
                in.varint(),
                in.text(),
                in.bytes(),
                ProgressTable.read(in, version),
                Whereabouts.read(in, version),
                in.list(in::fixed),
                new ArrayList<>(in.list(in::fixed)),
                version == 3 ? Backlog.Range.EMPTY : new Backlog.Range(in.varint(), in.varint()));
    }

    private static long checksum(byte[] content) {
        return Integer.toUnsignedLong(Disk.checksum(content, 0, content.length));
    }
}
