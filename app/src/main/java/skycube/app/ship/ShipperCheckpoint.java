package skycube.app.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import skycube.app.Failure;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Disk;

/**
 * All that a shipper remembers, in one file that is replaced whole.
 *
 * <pre>
 * magic, version  "SKYSHIP" 03
 * checksum        CRC-32C of what follows, in eight bytes
 * producer, sequence, site, body, progress, each log with its link's targets, places, marks to set, marks to ask for
 * </pre>
 *
 * @param site the only site that may save the body
 * @param body the batch of that sequence, compressed, which the site may or may not have; empty once it surely has
 * @param progress as it stands after that batch
 * @param logs the logs that are followed, each with the files to which it has been a symbolic link
 * @param places where rotated files have been found, other than beside their logs under the usual names
 * @param marksToSet the marks that the site must have before it is sent the body
 * @param marksToAsk the marks of files of new logs, for which the site must be asked before anything more is read
 */
record ShipperCheckpoint(
        String producer,
        long sequence,
        String site,
        byte[] body,
        ProgressTable progress,
        SortedMap<Path, SortedSet<Path>> logs,
        List<RotationPlace> places,
        List<Long> marksToSet,
        List<Long> marksToAsk) {
    /** No site has this name, so the node that is sent it saves nothing, and tells its own site's. */
    static final String NO_SITE = "?";

    private static final long MAGIC_AND_VERSION = 0x534b_5953_4849_5003L;
    private static final String FILE = "checkpoint";

    static ShipperCheckpoint first(String producer) {
        return ofOneBatch(producer, 0, NO_SITE, new byte[0]);
    }

    static ShipperCheckpoint ofOneBatch(String producer, long sequence, String site, byte[] body) {
        return new ShipperCheckpoint(
                producer,
                sequence,
                site,
                body,
                new ProgressTable(),
                new TreeMap<>(),
                new ArrayList<>(),
                List.of(),
                new ArrayList<>());
    }

    boolean hasBatch() {
        return body.length > 0;
    }

    ShipperCheckpoint withNextBatch(byte[] next, List<Long> marks) {
        return new ShipperCheckpoint(producer, sequence + 1, site, next, progress, logs, places, marks, marksToAsk);
    }

    ShipperCheckpoint withoutBatch() {
        return new ShipperCheckpoint(
                producer, sequence, site, new byte[0], progress, logs, places, List.of(), marksToAsk);
    }

    ShipperCheckpoint boundTo(String otherSite) {
        return new ShipperCheckpoint(
                producer, sequence, otherSite, body, progress, logs, places, marksToSet, marksToAsk);
    }

    static Optional<ShipperCheckpoint> load(Path folder) throws IOException {
        try {
            return Optional.of(decode(new ByteReader(Files.readAllBytes(folder.resolve(FILE)))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptException e) {
            throw new Failure(
                    "%s is damaged, or of another version (%s). Delete it, and start with --from-end to send no line twice"
                            .formatted(folder.resolve(FILE), e.getMessage()));
        }
    }

    static void delete(Path folder) throws IOException {
        Files.delete(folder.resolve(FILE));
        Disk.sync(folder);
    }

    void save(Path folder) throws IOException {
        Disk.replace(folder.resolve(FILE), encode());
    }

    private byte[] encode() {
        var out = new ByteWriter().text(producer).varint(sequence).text(site).bytes(body);
        progress.write(out);
        out.list(
                logs.entrySet(),
                log -> out.text(log.getKey().toString()).list(log.getValue(), target -> out.text(target.toString())));
        out.list(places, place -> place.write(out)).list(marksToSet, out::fixed).list(marksToAsk, out::fixed);
        byte[] content = out.toArray();
        return new ByteWriter()
                .fixed(MAGIC_AND_VERSION)
                .fixed(checksum(content))
                .raw(content, 0, content.length)
                .toArray();
    }

    private static ShipperCheckpoint decode(ByteReader file) {
        if (file.fixed() != MAGIC_AND_VERSION) {
            throw new CorruptException("it is no checkpoint of version 3");
        }
        long expected = file.fixed();
        byte[] content = file.raw(file.remaining());
        if (checksum(content) != expected) {
            throw new CorruptException("expected checksum " + expected + ", found " + checksum(content));
        }
        var in = new ByteReader(content);
        var checkpoint = new ShipperCheckpoint(
                in.text(),
                in.varint(),
                in.text(),
                in.bytes(),
                ProgressTable.read(in),
                new TreeMap<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        for (int logs = in.count(); logs > 0; logs--) {
            checkpoint.logs.put(Path.of(in.text()), new TreeSet<>(in.list(() -> Path.of(in.text()))));
        }
        checkpoint.places.addAll(in.list(() -> RotationPlace.read(in)));
        checkpoint.marksToSet.addAll(in.list(in::fixed));
        checkpoint.marksToAsk.addAll(in.list(in::fixed));
        return checkpoint;
    }

    private static long checksum(byte[] content) {
        return Integer.toUnsignedLong(Disk.checksum(content, 0, content.length));
    }
}
