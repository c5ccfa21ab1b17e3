package skycube.app.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.app.Failure;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Disk;

/**
 * All that a shipper remembers, in one file that is replaced whole.
 *
 * <pre>
 * magic, version  "SKYSHIP" 01
 * checksum        CRC-32C of what follows, in eight bytes
 * producer, sequence, body, and for each log its path and cursors, as {@link ByteWriter} writes them
 * </pre>
 *
 * @param body the batch of that sequence, compressed, which the site may or may not have; empty once it surely has
 * @param cursors by the log's path, as they stand after that batch
 */
record ShipperCheckpoint(String producer, long sequence, byte[] body, SortedMap<String, List<FileCursor>> cursors) {
    private static final long MAGIC_AND_VERSION = 0x534b_5953_4849_5001L;
    private static final String FILE = "checkpoint";

    /** The name is new, so that it cannot clash with another shipper's, nor with this one's before it lost its disk. */
    static ShipperCheckpoint first() {
        String producer = "ship-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
        return new ShipperCheckpoint(producer, 0, new byte[0], new TreeMap<>());
    }

    static Optional<ShipperCheckpoint> load(Path folder) throws IOException {
        try {
            return Optional.of(decode(new ByteReader(Files.readAllBytes(folder.resolve(FILE)))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (CorruptException e) {
            throw new Failure("%s is damaged (%s). Delete it, and start with --from-end to send no line twice"
                    .formatted(folder.resolve(FILE), e.getMessage()));
        }
    }

    void save(Path folder) throws IOException {
        Disk.replace(folder.resolve(FILE), encode());
    }

    private byte[] encode() {
        var out = new ByteWriter().text(producer).varint(sequence).bytes(body);
        out.list(cursors.entrySet(), log -> out.text(log.getKey()).list(log.getValue(), cursor -> cursor.write(out)));
        byte[] content = out.toArray();
        return new ByteWriter()
                .fixed(MAGIC_AND_VERSION)
                .fixed(checksum(content))
                .raw(content, 0, content.length)
                .toArray();
    }

    private static ShipperCheckpoint decode(ByteReader file) {
        if (file.fixed() != MAGIC_AND_VERSION) {
            throw new CorruptException("it is no checkpoint of version 1");
        }
        long expected = file.fixed();
        byte[] content = file.raw(file.remaining());
        if (checksum(content) != expected) {
            throw new CorruptException("expected checksum " + expected + ", found " + checksum(content));
        }
        var in = new ByteReader(content);
        var checkpoint = new ShipperCheckpoint(in.text(), in.varint(), in.bytes(), new TreeMap<>());
        for (int logs = in.count(); logs > 0; logs--) {
            checkpoint.cursors.put(in.text(), in.list(() -> FileCursor.read(in)));
        }
        return checkpoint;
    }

    private static long checksum(byte[] content) {
        return Integer.toUnsignedLong(Disk.checksum(content, 0, content.length));
    }
}
